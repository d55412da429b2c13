# Unexplained timeouts, and loosened or flaky tests

A model that wrote none of these tests looked for each cause. The reruns used the source of `ee1a98e6` or later, on four cores that its other
experiments shared. Steps sleep in the histories and audits, so they are control-plane tests. All figures are measured unless they say otherwise.

## Timeouts of the client histories and the audit

Each history ran with the recorder of its time, so that its seed drew the same job. Later episodes depend on timing.

| Seed | Failure then | Rerun | Cause |
|---|---|---|---|
| 200,038 | Four requested checkpoints exceeded 15 s | Passed with 15 s. The 64 commits took 0.3 to 4.9 s. | Not reproduced. The schedule alone does not cause it, nor does a second history on the same cores. A request may wait for the running commit and its own, so the commits of up to 15 s that the overloaded second run had suffice. |
| 100,060 | Repairs exceeded 70 s | Passed with 70 s: full redundancy after 13 and 5 s | Not reproduced: the first wait had only 82 MB of retained checkpoints, and the second, with 453 MB, cannot have repaired much at 2 MB/s. The explanation by the upload rate stays a computation. |
| 100,011 | A requested checkpoint exceeded 15 s | With 15 s, three requests timed out, and later ones passed within the check's 100 s. | The schedule's 1.3 MB/s. The slowest commits took 32.5, 27.7 and 16.3 s, and that rate needs up to 37 s for the largest part with its parity. |
| 100,051 | The same, also with 45 s | Every request met 15 s, although one commit took 26.4 s. | The same. The seed no longer drew the rate, so a second run forced it. Both ended with the old recorder's failure of `logs`, which [200,028](audit.md#after-the-last-changes-for-050) had shown. |
| 200,010, audit | A timeout | Passed in 239 s with its original limits | The scheduler's autogroups, as recorded. Beside two histories, a simulator run got 25 s of CPU time in 104 s on four cores. |
| 200,009, audit | A timeout | No timeout in two runs. The first failed `archives_readable`. | The same. That violation was the recorder's: it read step 40 as part of step 45's history, which a rollback to 40 then discarded. `export` names the step, and now the recorder does too. |

The audit's two seeds now draw up to two more episodes, and all their earlier ones.

**Limits.** A request has 15 s in every history without a limit on the upload rate. With one, 15 s cannot be restored, because the rate forbids it.

Two requests of 100,060 took 39 and 44 s, and two of 200,038 took 16 and 23 s. Each spanned a recovery. A request names a step, so it waits
until the job has reached that step again, whatever commits meanwhile.

The four audits without a verdict were not identified by seed, and the two planted bugs that showed in one of two runs were not run again.

## Seen once

None has a script or a kept record, so none was reproduced. These are the results of reading today's source and journal.

| Observation | Result |
|---|---|
| `export --join` had not ended after 100 s (seed 42018) | Uploads to all five nodes timed out in that run too. `Job.read` then retried without a limit, and now fails after five late failures. The seed names another schedule. |
| No step for 133 s after a cut link, with `torch.distributed` | Unexplained. TCP gives up a connection attempt after 127 s, but the exchange's attempts have their own timeout, which rules that out. [A livelock with this symptom](bugs/torch_link_not_avoided.md) was fixed 20 minutes before the lead was written, and the lead names no commit. |
| A cut-off leader ran 40 s after `stop` | No fault: it cannot learn of the end, and `docs/operations.md` says that such a machine waits. |
| A commit of 58 s with one slow disk | Unexplained. [Three attempts](smaller-faults.md#a-slow-disk) did not reproduce it. An awaited upload now [replaces slow holders](commit-tail.md). |
| One of 62 notices missed under churn | Its data was still moving on starved cores. The evacuation has since been [rewritten](repair-plan.md), and 2,000 [simulated notices](notice-simulation.md) met their deadlines. The hour of churn was not repeated. |

## Lost time after two failovers

The report was wrong, and [is fixed](bugs/failover_omits_interrupted_step.md). The table has the error of the lost time, for steps of 0.3 s and seeds 0 to 15.

| The leader's machine | Local snapshots | Error | Beyond one step |
|---|---|---|---|
| Has a rank | With and without | -0.02 to 0.14 s | 0 of 32 |
| Has none | Without | -0.02 to 0.13 s | 0 of 16 |
| Has none | With, before the fix | -0.49 to 0.29 s | 2 of 16 |
| Has none | With, after the fix | -0.33 to 0.29 s | 1 of 16, and 0 of seeds 16 to 31 |

The rest is the resolution of the reports. A new leader knows the ranks' step from a heartbeat that is up to 0.2 s old, and in that seed both heartbeats had
missed a step. The test allows two steps in exactly that case, and one otherwise, so its limit stays.

## `test_background_copy` on Python 3.14

The product was the cause, and `41f3d6ab` fixed it three hours after the failures were recorded. A page is absent while the kernel migrates it. The dry run
took that for a write, so the next copy was not deferred. Here a thread called `mbind` during each of 150 dry runs, on Python 3.14.8:

| Source | Not deferred, without migration | With migration |
|---|---|---|
| `ece3c428`, as at the failures | 0 | 36 |
| `41f3d6ab`, and today's | 0 | 0 |

That the kernel migrated pages in those two runs is inferred. `test_page_migration_is_no_write_and_hides_none` covers the cause, and the file passed five
of five runs on Python 3.14 beside the full CI.

## The spool's test, and leaked descriptors

The guess of a reused descriptor holds. In 1,000 repetitions beside a thread that opens files, the old assertion failed 21 times, and the new one never.
Neither failed alone, without `gc.collect`, or beside a thread that collects garbage, so the spool keeps no reference.

Earlier tests did leave such threads. `tests/unit` leaked 3,068 descriptors and 2,181 threads, nearly all through `FragmentCluster`: each server kept its gate and two
periodic checks, which end only with their process. A real storage node has one of each, and its launcher closes the gate, so the product has no such leak.
The fixture now starts neither check, and closes the gate. Its users leave 216 descriptors and 50 threads.

`test_slow_holder_is_read_only_if_no_other_has_a_fragment` failed once in that run. It scales the limit of a read down to 4 ms, which a healthy read exceeded under load.
The download was right. The test now has its own clock.

## The simulated operator

Seed 37,000,110 passes, and needs no operator with today's draws. Of the 150 seeds from 37,000,100, all pass, and 8 need `--accept-bare-majority`.
The run fails if the operator acts within the redundancy, so the change of the operator can hide no such wait. The others are the
[known limit](bugs/restart_needs_specific_voters.md) of a restart.

## Orders of events that tests waited out

| Order | Result | Test |
|---|---|---|
| A stop before the leader has heard of every restore | It takes no checkpoint, keeps the last one, and the resume is exact. Only the steps since the unreported restore are repeated. Waiting instead would delay every stop during a long set-up. | `test_stop_before_the_last_report_of_a_restore_keeps_the_checkpoint_and_resumes_exactly` |
| The leader's SIGTERM follows the job's end | Its launcher stays for a late one. If that one is paused for longer than a failure timeout, it [cannot learn the outcome](bugs/late_launcher_denies_checkpoint.md). | `test_leader_whose_sigterm_follows_the_end_stays_for_a_late_launcher` |
| An agent outlives its leader | A wrong count, which [is fixed](bugs/lost_leader_counts_twice.md) | `test_agent_that_outlives_its_leader_counts_again_only_after_the_recovery` |

The acceptance tests keep their waits, because each asserts the result of one order.

## Loosened and weakened tests

| Test | Result |
|---|---|
| Planted bug `collected_share` | Restored: only the older checkpoints lose their shares, and the checker notices. |
| The Inductor script | Restored as `tests/cluster/pytorch/test_inductor.py`, which needs `--expensive`. It and the deleted script pass, and it fails with PyTorch's dynamic shapes. |
| The early-write job | `test_worker_maps_its_second_buffer_after_its_first_commit` covers what it had stopped showing. |
| `test_upload_mode.py` | Failures 30 s apart have a test again, which allows only the three probes. A free core's single gated upload is asserted exactly. Both follow intended changes, so "never gated" cannot return. |
| `test_3000_checkpoints_...` | Already restored: the record's size counts `storage_nodes`, and the peak is bounded from the first sample. Its 90 further objects are those of a running compaction. |
| The churn test | Not looser. Its limits shrink the product's bounded tables, so that they fill early. An unbounded table still fails the original growth of 2. |
| The memory faults' coverage check | Not looser. Its eight seeds still run, and each added one is checked too. |
| The adapters' 240 s | Kept: four launches computed for 165 to 200 s on overloaded cores. The limit on idle time is stricter than the old timeout. |
| `tests/known_bugs` skips an inconclusive script | Kept. Its scripts are all expected failures, so a skip hides no regression. |

## The full CI beside other work

On 579b9fe7, `scripts/test` passed all 7,843 tests while seven other models ran theirs, at a load average of 60 to 100 on 32 cores. It took 20 minutes.
The other Python environments ran next, while 115 bug scripts raised the load to 120, and had 14 failures:

- Ten unit tests failed after the disk had filled. Seven name that cause, and the other three lost holders of an upload.
- `test_unequal_shares_are_read_once_in_each_epoch` exceeded its 90 s twice while it made progress. Alone on four cores it passes in 79 s for both
  of its runs, and in 75 s on bc3e87d5.
- In two teardowns, killed nodes had not exited after 90 s. Both began in the same second, so a stalled disk is likely, but it is not proven.
