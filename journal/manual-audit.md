# The audit of the manual for 0.6.0

A model had listed the contradictions, weak promises and unlisted wrong results of the manual of 0.5.0. Another compared each with the code.
*Ran* means real processes, and *tests* that it ran the feature's tests. The other verdicts come from reading the code, the manual and the bugs' files.

## Wrong results that the known issues omitted

| Item | Verdict |
|---|---|
| A recovery accepts another indirect library | Ran: wrong. [Fixed](bugs/recovery_accepts_other_dependency.md). That fix widened [a false refusal](bugs/vendored_dependency_refuses_resume.md), which is fixed too. |
| Compiled extensions, validation datasets, files that are only read, kernels of a late `import torch` | Ran: wrong. [Open](bugs/uncompared_inputs.md), and listed. |
| Accelerate accumulates across epochs; `gather_for_metrics` keeps padding | Tests, for the first. Fixed for a new Trainer job. The rest is [open](bugs/accelerate_misses_epoch_end.md), and listed. |
| Only the names of a dataset that the job writes are fixed | Ran: a recovery with other records is refused. The manual now says so. |
| Exempt objects, files, sets by identity, a secret in `state_dict` | Tests. Listed already, except for `None` and a float that looks like a clock reading. |
| Two loops share the batches; a renamed key; deleted rows of tables | Tests. Refused since 0.5.0. |
| `--weights model` ignores `load_best_model_at_end`; stale content under `--prestart` | Fixed since 0.5.0. |
| After `--allow-change code`: a changed initial array, values between phases, a stale `version` | No fault. The user has consented, and saved values are what a resume restores. |
| A resize keeps a rate from `world_size`, and copies a counter in `replicated_keys` | No fault. No saved value is rescaled, and the user has declared that key. |
| Ranks without `all_reduce` train separate models; `DistributedSampler`, the Trainer and mixes repeat records; tar members without an extension | No fault. The program defines its input and sums, and gives the same result without failures. |
| The frameworks write files on rank 0's machine, and log repeated steps twice | Side effects, which the guarantees exclude. |
| Resized and extended jobs differ from one run | They are other programs. Each equals a failure-free run with the same change. |

Two listed wrong results had lost their expected failures, although the page promises one for each: steps that a loop reads ahead, and an import from a silent job's archive. Both have one again.

## Contradictions

| Item | Verdict |
|---|---|
| A resume "at once" after `stop` waits 90 s, but a reader holds the nodes for 300 s | A fault, which the launcher's owner has fixed. |
| SIGKILL to a launcher and its agent leaves children | Tests. Fixed since 0.5.0. |
| The majority is of a shrinking list, after 15 s or 20 s | Consistent: 5 s of silence, and then 15 s. Only a commit changes the list. |
| `--accept-bare-majority` or two old disks can hide a commit | The failure model now names the option. |
| Old fragments on a cut-off node; an old disk votes in a larger quorum | Stated limits. Neither can commit, and after a restart of all machines no disk could catch up first. |
| The promises are unconditional, but wrong results are known | The guarantees now link to them. |
| "2 of 5"; a restart needs 4 of 5; jobs without spares can wait; late commands; a launch with `arithmetic` | Stated in the linked pages or the known issues. "Every `node` command" is corrected. |
| Signalled commands "exit only then"; the grace period; port 7453; `lost_ranges`; refusals only in the changelog | Text corrected. |
| A replay after each resume; exact sums after a resize; `batch_size` "for life"; a `TorchLoader`'s other batch size; `--allow-change phases`; defects of stored jobs | Text corrected. |
| A listed loader fails at the first snapshot or checkpoint | Ran: after the first checkpoint. Text corrected. |
| The defaults of `shuffle_blocks` and `max_window_bytes`; `pad_token` | Docstrings corrected. |

## Weaker than in 0.4.0

| Item | Verdict |
|---|---|
| The cost of a checkpoint, the pause, the memory, and evidence of under 512 workers and 30 hours | Still so. [performance.md](../docs/performance.md) states the misses. |
| A stop abandons an idle step; a restart while one of three domains is away; packing's memory; a late machine exits 75; a lower parity | Listed as known issues. |
| A lost manifest blocks `rollback` | Fixed since 0.5.0. The loss of the catalog is listed. |
| Unnamed racks; disks that are lost as commands exit; containers as domains; originals that join a copy | Narrowed or fixed since 0.5.0. The rest is listed. |
| `drain` needs more domains; more ports; new refusals; rotated logs; the check of non-finite values | Documented costs of other fixes and features. None gives a wrong result. |

## The rest of the manual

The tutorial, the examples of the Trainer, Lightning, FSDP2 and phases, the README's job and about 20 commands on it gave the documented output and exit codes. A script compared each name in backticks, and the fields of the status,
with the source. The defaults were compared with `--help`, and the numbers with the constants that have changed since 0.5.0. The schedulers' pages, the benchmark and the simulator's counts were not run again.
