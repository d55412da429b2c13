# Buffers that change before their commit

## Problem

One bit of a snapshot buffer was flipped during its upload. The checkpoint was committed and could not be read. The
manifest had the digest from the seal, and each fragment had the checksum of whatever was sent, so the read-back
passed. Nothing compared the two.

| Window | Result before | Now |
|---|---|---|
| Seal to send: full, delta, share, output, a local snapshot that waits | Unreadable | The sent bytes must have the object's digest |
| Data to parity, in one round | Wrong parity, unreadable after one loss | Both come from one private copy |
| First send to a resend | The same | A resend copies and hashes the whole object again |
| Seal to the digest of a block that is assembled from pages, or to compression | Unreadable | Those bytes are copied from blocks that are compared with the seal |
| Download to digest, when output segments are merged | Readable and wrong | The same, with the downloaded blocks' digests |
| Download to the write of an archive | An unreadable archive | Compared after the write, before the archive's record |

A changed block that the rank does not send aborts nothing: the commit holds the sealed bytes, and a restore rejects
the local buffer. The upload's check replaced a repair's second pass over its temporary file.

## Options

Measured CPU time of the sending thread for 400 MB, encrypted, over loopback. Each figure is the median of 3 uploads,
and the variants alternate. The machine was an AMD EPYC with a load average near 30 on 32 cores. The seal takes 25 ms.

```sh
python -m journal.experiments.upload_cpu [no-copy | one-copy] [ROUND_KIB]
```

| Option | 8 + 2 (ms) | 3 + 2 (ms) | Verdict |
|---|---|---|---|
| No check (0.2.0) | 598, 606, 613 | 790, 812, 832 | |
| Hash the buffer after each round | 607, 653, 661 | 798, 821, 854 | Misses a change that is undone within a round, which a blocked socket makes seconds long |
| Copy each round, then send, encode and hash the copy | 662, 672, 727 | 836, 866, 902 | Chosen: about 65 ms more, and the buffer is read once |
| The same with rounds of 128 KiB, to stay in the L2 cache | 830, 865, 869 | 1,137, 1,141, 1,219 | A wrong guess |
| The copy is also the encoder's one stripe | 603, 646, 683 | 736, 758, 768 | Adopted later, with the same parity. See [checkpoint-cpu.md](checkpoint-cpu.md). |

An earlier series gave 574 to 609 ms without the check and 667 to 691 ms with it. The `nodigest` variant of
`single_machine.py` invents digests, so it needs release 0.2.0.

## Windows that remain

- **From the worker's copy to the seal**, which is the seal's 25 ms plus the agent's scheduling delay. No digest exists
  yet, so this is like a change of the live state. Hashing the source in the worker would add a pass to the pause of
  every snapshot, and the live state would stay unprotected for the whole step. The replay check refuses a resume whose
  state differs after the next step. `test_corrupt_copy` shows that. It does not cover uncommitted output,
  attributes or the last checkpoint, so `docs/failures.md` states this as an assumption.
- **From the encoder to the checksum of parity**, within one round and in private memory. The data stays readable,
  and `verify` names the fragment.
- **From the download of an output segment to its digest in `archive`**, which follows at once, in private memory.
