# A test of the last fixes to the input

A model read five fixes and ran about 100 launches on real processes, with one or two ranks. Each case ran once, unless a fix followed.
It found two bugs, both in the continuation of a Trainer: [changed batches](bugs/continued_update_has_changed_batches.md) and [a stored class](bugs/stored_update_needs_archive_trust.md).

| Fix | What held |
|---|---|
| [A stop inside an update](bugs/trainer_continue_after_inside_update.md) | The continuation had the weights of a job without a stop, with batches that were shared memory, sparse, expanded, non-finite, constant, or views of a tensor or a mapped file. So had two ranks after two stops and two kills. Both kinds of export worked. |
| [`gather_for_metrics`](bugs/accelerate_misses_epoch_end.md) | A loss that depends on it gave the plain Trainer's weights on two ranks, after two kills and a stop. Jobs of 0.5.0 and of bc3e87d5 kept the weights of 0.5.0. |
| [A write to a long list of files](bugs/written_named_file_is_refused.md) | With 5,000 files, a resume accepted a step's write, also to the other rank's share, after a kill, and in jobs of both earlier versions. It refused an edit between two launches. |
| [`Event.wait` in a trial](bugs/trial_leaves_condition_waiter.md) | A dataset that exchanges each record with a helper process through two events resumed as in 0.5.0. |
| [Indirect libraries](bugs/recovery_accepts_other_dependency.md) | A step, a forked child and a spawned child each imported 20 libraries, and the job recovered and resumed. An upgrade failed the recovery. Either form of `--allow-change` accepted it, and the next launch needed none. |

## Limits that remain

- A first write to a named file in the step after a stop refuses the resume. The known issues now say so.
- A dataset that waits for an event which is set and at once cleared resumed in 22 s, against 6 s in 0.5.0, with the same result.
- A Trainer with nested, quantized or CSR tensors in its batches finishes after a stop inside an update, but its continuation fails with an error.

## Leads

- By reading, a trial restore is a recovery, so it fails a job whose indirect library was upgraded after its start.
