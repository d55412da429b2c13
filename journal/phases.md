# Several phases in one job

## The problem

A second `worker.steps` call was refused. A script of 78 lines with pretraining, early stopping and annealing had to become a
state machine over one `range`. That added 38 lines, and lost the loader's prefetching and the check of its data.

A resume must run no step of a finished phase, but the code after that loop reads its results: the model, the best loss, the
global generators. So each later checkpoint must give the final state of every earlier phase.

## Options

| Option | Coordinator and storage | Cost | Verdict |
|---|---|---|---|
| Restore only the current phase, and run the code between the loops on initial values | Unchanged | None | Wrong without an error: `rate = f(best_loss)` would see `inf` |
| Pin a checkpoint at each phase's end, and let later manifests refer to it | Retention, archives, rollbacks and repair learn a new dependency. A resume downloads several parts in turn. | No memory | Not built |
| Carry each final state as bytes in later snapshots | Unchanged | One copy in the worker, and one in each snapshot | Chosen |

The bytes are an array in the snapshot's cursor field, which readers already skip. They never change, so an upload that sends only
changed blocks can omit them, but that applies only while at most half of a part changes. The copy in each pause remains. These costs
follow from the sizes and were not measured on a large state. The second option is the one to build if they matter.

## Decisions

- **The job says which loop is last.** The last loop commits a final checkpoint before the code after it runs. An earlier loop must not,
  and nothing shows at its end whether another follows. Hence `last_phase=False`. A wrong value fails the first run.
- **The boundary belongs to the later phase.** A phase's last step takes no snapshot, and the next phase decides on one before its first
  batch. A milestone or a stop at that step therefore works, and a checkpoint's reference steps may span two phases.
- **The control record keeps the first phase's input fingerprint**, with the marker `phases`. The workers store and compare the later
  ones. The marker is what makes a resize, `records` and `audit` refuse the job, and a job with one loop does no extra work.
- **A skipped phase is captured again** when its loop ends. Its stored snapshot names the program that wrote it. Without the new capture,
  one allowed change of the arguments would have to be allowed again in every later resume.
- **The locals of finished steps become placeholders, in the first run too.** A resume lacks `loss` after a skipped loop. If the first
  run could read it, the job would run on until its first failure. Deleting a local is not possible through the frame proxy of Python 3.13.
- **Variables set between two loops are digested.** The earlier phase's check lists those that are new or changed, and the later phase's
  check digests them. Digesting all variables would compare a finished phase's optimizer by content, and every temporary path from before the
  first loop. A difference shows only in a resume, such as the trial restore.

## Verification

The port of the two-phase script, on 2 ranks with kills after the checkpoints of steps 30, 78, 86 and 100 (the boundary is 80), gives the
weights of the plain script under `torchrun`. The first comparison differed: a plain `DataLoader` draws a seed from the global generator
in each epoch, which shifts the dropout masks. With `generator=` on the plain loader, the bits agree.

Three phases with a stream that ends by reading, a `Loader` that two phases share, and a new DDP model between them gave equal output
with kills at and beside both boundaries, and passed `stepmark check --prestart` on 3 ranks.

A model that had not written this code ran three phases of its own on 1 and 2 ranks, with kills in each phase and at a boundary. They had a teacher and a dataset
computed between two loops, a shared optimizer or loader, gradients that cross the boundary, unfreezing, bfloat16 and augmentation in loader processes.
Results and metrics equalled those without kills. A later phase that appended to an earlier one's state was refused by name.
