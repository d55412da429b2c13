Status: fixed

# One rank's retry discarded an upload that was nearly done at a notice

**Found by** the lead, a model: `sigterm_to_all_starts_rewrites` failed in 3 of 8 runs on an overloaded machine.

**Symptom.** After SIGTERM to all on a congested link, the leader aborted an upload of which every rank had sent 99%, and nothing committed within 25 s.

**Cause.** A rank that loses a holder and has no spare sends its object again with a narrower code. Its sent fraction then fell to 0.48, and
[the rule for an upload that has barely begun](notice_during_upload_expires.md) applied again, 11 s after the notice.

**Fix.** The attempt remembers each signalled rank that has passed one half. The script then held in 10 of 10 runs under the same load.

**Cost.** If each rank has its own link, the retry takes as long as a new upload, and commits an older step than that would have.
The held upload then follows. With a notice at 60% and two restarted holders, the command left after 2.5 and 2.7 uploads, [against 1.3 before](../client-history-test.md#a-notice-and-a-retried-object).
It also made [a stale fraction](stale_upload_fraction.md), or [that of a first object](first_object_counts_as_half.md), count for the whole attempt. Both are fixed.

**Test.** `test_upload_that_was_half_done_at_a_notice_outlasts_the_retry_of_an_object`.
