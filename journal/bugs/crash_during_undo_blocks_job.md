# A crash during the undo of a refused launch left a job that could not resume

- **Found by** a tester, a model, who killed the launcher at each rename and `rmdir` of the undo with `strace`. No release had it.
- **Symptom.** After a refused upgrade, or a refused launch with more storage nodes, the next `run` waited without end, and called some disks copies of the job.
  After a kill while the added nodes were deleted, `verify` failed and `output` reported `damaged beyond repair`. One resume then finished without a readable, equal output.
- **Cause.** The votes were restored one by one, so neither the earlier nor the later ones had a quorum. The added nodes were deleted last, and their newer votes named fragments that were already gone.
- **Fix.** `launch/undo.py` first writes its intent into the backup, and the next launch, `pin` or `rollback` completes it before it starts a node.
  It does not if a node holds another record than those in the intent, because an earlier release has then run the job. The added nodes lose their votes before any fragment is deleted.
- **It came back** when a later tester, a model, failed one rename of that completion with `ENOSPC`. The launch deleted the intent and ran on old and new votes. It finished, but the next one waited without end.
  A write error now refuses the launch, and keeps the intent.
- **Left.** An earlier release cannot complete the undo, and refuses the directory while a converted vote remains.
- **Test.** `tests/unit/launch/test_undo.py`.
- **Cost.** One more synced file for each undo.
