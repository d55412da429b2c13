# Trusting an archive

## Problem

An archive needs no token, and nothing authenticates it. Release 0.4.0 resumed from one as from its own storage nodes. It
created instances of any imported class that the snapshot named, and stored functions of NumPy, SciPy and scikit-learn in
their fields. [A test](bugs/snapshot_calls_named_code.md) showed `UUID.__hash__` running during a restore.

## Options

| Option | Result |
|---|---|
| A fixed list of classes | A prototype could not restore a NetworkX graph, so stored checkpoints would stop resuming. |
| Calling no method during the restore | By reading: a key needs its `__hash__`, and the first step calls the other methods anyway. |
| Only functions without side effects | By reading: estimators store private functions, and parts of SciPy read files and compile text. |
| Signing the record | Unsound: it identifies objects by xxh3, which does not resist a chosen collision. |
| Encryption | A lost key would lose the archive. |
| **Refusing other names until the operator consents** | Chosen |

## Design

Before any import or constructor, the worker compares the names in the snapshot's structure with the built-in codecs and the
initial `state` (`state/snapshot/named_code.py`). The job's own functions and other classes are refused too, since a step
would call whatever replaces a function in `state`.

The imported checkpoint has generation 0 in the record, and that is its untrusted status. It therefore lasts through a relaunch
without `--from-archive`, returns with a rollback, and ends with the job's first own checkpoint. The consent is not recorded:
each machine's command gives it for the code that runs there.

A refusal should not first appear when the cluster is gone. So each snapshot applies the same rule, and the manifest keeps the
ranks' names in `named_code`. Commands warn of them when they write an archive. A resume never relies on that field. Checkpoints
of earlier releases lack it, and get no warning.

## Cost

Measured in CPU time on a busy machine, three runs each, for a list of 20,000 values:

| Values | Describing the snapshot | Of that, listing the names |
|---|---|---|
| Dataclass instances | 457 to 477 ms | 6.5 to 10 ms |
| Small arrays | 260 to 297 ms | 3.9 to 4.3 ms |

An untrusted resume parses the structure twice. The three PyTorch examples resume from an archive without the option.

## Limit

The archive still decides every value in `state`, and the job's own code acts on those.

No fix is possible without a secret that the store's writers lack. A resume needs only the URL, so every check that it can make, a writer can make pass.
A signature would need a key option on each command, SHA-256 digests of all objects, and a rule for unsigned archives. That is a feature, and is not built.
`test_archive_that_was_changed_with_valid_checksums_is_refused` is an expected failure.
