# A test of the last fixes of archives, rollbacks and the retained format

A model read seven fixes, and ran each case once on real processes, with archives in directories.

| Case | Result |
|---|---|
| SIGTERM and, 10 s later, SIGKILL to a resume after a crash | [The last copy was lost](bugs/last_copy_waits_after_crash.md). Three runs showed the wait. |
| Three machines move to other disks, one for each launch | [Refused](bugs/moved_machines_refused_later.md), in both runs |
| A local run is renamed, restored from a backup, reached by a symbolic link, copied and deleted, or backed up | Each resumes. Only a copy beside its original is refused. |
| A resume of three machines during a read of 115 s | It waits and finishes, and the read is complete. |
| 0.5.0 and this release alternate on three machines: a crash, a refusal, serving, a resume, a kill in the first step, and two resumes | Format 6 stays until the last launch, and the output is right. |
| The schemas of both releases' records and votes | Only added fields with defaults |

The three tests of the set-up's heartbeat fail without its writer, and one fails without the rule for a deleted file. No test failed without the rule for a launcher that
shows no status, so `test_launcher_that_shows_no_further_status_stops_the_renewals` was added.

`rollback` advised repeating it, which after a resume deletes the new checkpoints. Its message and the manual now say when.

## Leads

- If a job's archive was deleted and the job has since run without one, each `rollback` exits 75, and 0.5.0 exits 0. The record cannot tell that from an absent mount. This was run, and [fixed later](bugs/rollback_fails_without_archive.md).

The others come from reading:

- A resume makes no copy within 20 s of its crash, and a successor none in its first 20 s, or 40 s after a killed set-up. A short notice in that time loses the last copy.
- The refusal of copies counts the storage nodes that have reported. If two of five machines move for one launch, it depends on the order of their starts.
- A `rollback` past a lost manifest writes no note to the archive, and exits 0.
- A machine that was down while a failed launch converted the job has no `before-upgrade`.
