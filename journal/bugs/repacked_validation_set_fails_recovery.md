Status: open

# A job that packs its validation set again fails its recovery

**Found by** the archive tester, a model. Rank 0 wrote `validation.tar` before the loop with new modification times, and
the first recovery raised `DataError`. Release 0.3.0 recovered.

**Cause.** The launch's file list now covers validation sets, and block digests cover tar headers. This is the check
that [validation_files_change_at_recovery](validation_files_change_at_recovery.md) needs.

**Fix.** None. Undoing the check would bring back a wrong answer in place of a refusal. A digest of only the members'
names and contents would tell the two cases apart, but changes the fingerprint of every tar dataset, and was not
attempted. The manual states the requirement.

**Test.** None. The script still fails.

**Cost.** Such a job must write the same bytes, or write the file once.
