# After a rollback, a gap replaced intact archived output

**Found by** the tester of the operator's tools, a model. The cluster had lost the output of steps 0 to 49, which the archive held. After a rollback
to 50 and `--accept-lost-output`, the archive had lost it too.

**Cause.** A copy cut the archived output back to the archive's newest checkpoint before the target. The archive had none, so it kept nothing, and
pruned the files.

**Fix.** A rollback records its target's output sizes, and a copy keeps that much.

**Test.** `test_rollback_keeps_the_archived_output_before_a_target_that_the_archive_lacks`.

**Cost.** One integer for each rank and each of the last 16 rollbacks in the record. If the first copy afterwards is of a milestone before the target,
the output between the two is still dropped and copied again.
