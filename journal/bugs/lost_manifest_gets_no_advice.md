# Some losses printed no command to resume from the archive

**Cause.** The launcher matched five phrases in the status message. A lost manifest file had another, and so had lost fragments while the job waited for a spare.

**Fix.** The coordinator derives `loss` from its state: no majority of the voters, an unavailable manifest file, or an unreadable object that a resume needs.
A majority that only needs `--accept-bare-majority` no longer gets the advice.

**Test.** `test_printed_command_resumes_from_the_archive_after_a_larger_loss` runs the command after the loss of the voters, and of all manifest files.

**Second fix.** An election needs every file of the catalog, so one lost manifest made the intact checkpoints unreachable too.

| Option | Verdict |
|---|---|
| A leader with a partial catalog | By reading: readers would take an older checkpoint for the newest, and each repair would stage a catalog that no node can complete. |
| Drop the checkpoint automatically | Only an operator takes a job behind its newest commit, and the file may be on an absent disk or in a backup. |
| **The candidate applies `rollback` in place of its write-back** | Chosen. It has the promises of a quorum, so it may write any successor of the highest record. |

The status names the newest checkpoint that has its manifest, and only a rollback to that step is accepted. The new catalog is staged like any other, and nothing is deleted before it commits.
The waiting launch then resumes. The lost checkpoint may also be an older one, and the rollback then keeps the newest.

**Its tests.** `test_job_whose_newest_manifest_is_lost_elects_a_leader_for_a_rollback` and the two after it in `tests/simulation/test_manifest_scenarios.py`, and `tests/cluster/acceptance/test_lost_manifest.py`.

**Limit.** Without the catalog's own file, or an index of the output, only a backup or the archive helps. The first names all others, and the second holds the committed output of every checkpoint.
This rollback cannot read its checkpoint first, so it may turn out to lack fragments.
