# A paused export resumed after its takeover, and published two steps with exit 0

- **Found by** the network tester, a model, from a lead of the operator's tester. No release had it.
- **Symptom.** An export was paused while its claim's renewal was in flight, and another overwrote the destination. Both exited 0, and two files had another checksum than the manifest.
- **Cause.** A renewal rewrote the claim file, so a late one undid the revocation. After the successor had ended, no check could notice that.
  A renewal's time was also read after its check, so a pause between them counted as no gap.
- **Fix.** The claim file is written once, and renewals go to a second file. A renewal counts only after the next one, so a holder that was overdue lists again after a revocation that was under way.
- **Rejected.** Failing after any gap of 15 s: an outage of the store would end a command that has no competitor.
- **Test.** `test_late_renewal_does_not_undo_a_revocation`.
- **Cost.** One more deletion. A holder counts as overdue 2 s earlier, and then lists before each write.
- **Left.** A data file's own [request in flight](../destination-claims.md#limit).
