# Serving machines that are powered off one by one cost the job its quorum

Status: fixed. No release had it.

- **Found by** the voters' tester, a model, on real processes.
- **Symptom.** The machines of a served job fell silent six failure timeouts apart, with intact disks. All were then powered off, some disks were deleted, and the job was resumed. **Measured**, one run each:

  | Machines | Silent one by one | Deleted disks | With the cause | `bc3e87d5` |
  |---|---|---|---|---|
  | 7 | 5 | 2 | `a majority of storage nodes lost their data` | Resumed |
  | 6 | 3 | 2 | The same, with `--accept-bare-majority` | Resumed |
  | 5 | 2 | 1 | Refused without `--accept-bare-majority` | Resumed |
  | 7 | 0 | 2 | Resumed | Not run |

- **Cause.** [An earlier fix](served_job_keeps_lost_vote.md) removed the vote of a serving machine that had timed out, so three voters remained.
- **Fix.** That fix is undone. A minimum of five voters was rejected without a run: a restart without two of their disks would need `--accept-bare-majority`, which seven voters do not.
- **Cost.** A machine that is really lost keeps its vote until an empty one replaces it. `redundancy` shows that.
- **Test.** `test_serving_machines_that_end_without_a_notice_keep_their_votes`.
