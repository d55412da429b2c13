Status: open. 0.5.0 has the same rule, but the script did not finish on it.

# A notice discards an upload of deltas that is almost done

- **Found by** the tester of the last archive fixes, a model, on real processes.
- **Symptom.** Six machines ran three ranks, whose state was 95% unchanged. One machine got SIGTERM late in its rank's upload, and lost its power 15 to 28 s later.
  The attempt aborted with `rank 0 reused an object that was replaced or lost a fragment`, and the job returned to the previous checkpoint, 62 to 90 steps earlier. The restored state was right.
  It showed in three of three runs, and in one before the last fix of the sent fraction. With about as many bytes and no deltas, the upload committed (one run). One run with other sizes and a notice to another rank lost no upload.
- **Cause.** A commit requires that each holder of a reused object may get new fragments, which a machine with a notice may not. The next attempt has no delta base for the same reason, so it sends the whole state.
- **Not fixed.** No fix was tried. The commit could accept such a holder, as it does for the attempt's own objects. But the evacuation rewrites those bases meanwhile, so that changes what a commit may refer to.
- **Test.** The case with deltas of `test_upload_that_is_almost_done_at_a_notice_commits` is the expected failure.
