# Leads without a reproduction

Testers and the authors of the fixes, all models, noticed these. Most come from reading the code.
[listed-leads.md](../listed-leads.md) and [flaky-tests.md](../flaky-tests.md) have the results of those that have since been run.

## Storage and voters

- Unreadable marks are lost at a node's restart, until the next read or scrub. An unserved job exits with its repairs pending.
- A leader that is deposed during a read could make `verify` report retired objects as lost. A leftover coordinator of an ended launch could answer `stop`
  with its outcome, if the command reaches no other. Neither was run.
- Broken links count toward no limit of failures. A rank whose uploads always fail is named, but not moved.
- These were read again and not run. They cost time or accuracy of reports: a disk that reads slowly delays every read-back; a gated upload below
  0.25 MB/s is aborted once; a `drain` that aborts a milestone repeats its interval; a spinning rank is found after 10 minutes; a failure can repeat the trial
  restore.

## Processes and stops

- Seen without a script: a command that starts during a disk error can print `Input/output error` without a path.
- Seen once: on overloaded cores, a `torch.distributed` job ran no step for 133 s after a cut link.
- In a model of the assignment, 4 of 4,152 clusters with a cut link and a spare that always fails found no working one in 24 recoveries.
  Before [the fix of such links](torch_link_not_avoided.md) they needed 9 or 10.
- With `--keep-serving`, a job that SIGTERM to some of its machines has stopped stays stopped while the others serve it.
- A failure that also restarts the launcher counts toward no limit. A standby that is killed during its import is not replaced.
- A stop during a long reference step can commit an earlier snapshot as unverified.

## Archives and exports

- By reading: with `--accept-lost-output`, a reader that is cut off from the leader may report retired objects as gaps. A repeated
  `archive --overwrite` fails on a bucket that forbids deletion, after it has written its record.
- A killed `export` or `archive` command leaves an incomplete multipart upload.
- A job of 0.2.0 whose archive lags may run without any copy. `--overwrite` may fail on SMB.

## Input and state

- By reading: `launch_file_lists` still grows with each new dataset that the job has not written to a local disk.
- A mistyped S3 endpoint is waited for like an outage, since the two look alike. `status` named the endpoint, and `stop` took 6 s.
- Tar members in hidden directories are records. They are in WebDataset's own reader too (run once), so the manual now says so.
- Not reproduced: a wrapper that copies `batch.records` ahead, in a generator's deque or local or through a thread's queue. The
  check of variables named the buffer in all three, and refused the recovery. Listing it in `process_local` would skip records.
- A `drain` ends a job that has an undeclared variable.
- By reading: a byte that changes before the agent digests a snapshot is committed, like one in the live state. An earlier digest
  only moves that window ([changed-buffers.md](../changed-buffers.md)). A read into `state` that is in flight at a step's end tears a
  snapshot, as a writing thread does ([snapshot-pause.md](../snapshot-pause.md)).
- By reading: an iterator that `load_state_dict` replaces is not verified ([never-guess-state.md](../never-guess-state.md)).
- Not run again: three programs that 0.2.0 interrupted differ in unused bytes or as they declare, and 26 are refused, most because that
  release did not save a value ([upgraded-programs.md](../upgraded-programs.md)).

## PyTorch

- Seen in one process only: the removal of a group from SAM or Lookahead raises `KeyError` at a restore. A wrapper that is no `Optimizer` is
  refused if a step changes a group's size. SAM with a `LambdaLR` refuses a changed initial rate. Lookahead gets other bits after a step
  has assigned its `param_groups`.
- An unused prepared loader was once named as a changed variable.
