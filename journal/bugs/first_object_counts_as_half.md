Status: fixed. No release had it.

# The second half of an upload's first object counted as half of the upload

- **Found by** the tester of the clients' history, a model, on real processes.
- **Symptom.** A rank had sent 13% of an upload that began with a share of common content, and got a notice of 1.5 uploads. The upload was not replaced, the notice expired, and the job lost 79 steps.
- **Cause.** The sent fraction counted only the objects that had begun, so it reached 1 at the end of each. Since [the fix for a retry](retry_replaces_finished_upload.md), the leader remembers a rank that has passed one half.
- **Fix.** The fraction also counts the source size of each object whose fragments are not planned yet. With the tester's script, the ranks then moved after 1.14 uploads, and lost no step (one run).
- **Rejected by reading.** Weighting each object by its share of the part: a large object with a small delta would count as most of the upload.
- **Test.** `test_fraction_counts_the_objects_that_have_not_begun`.
- **Cost.** A later object counts without its parity, and in full even if it turns out to be a small delta. In that case the fraction is too low until its upload begins,
  so a notice may replace an upload that is past its half, and a recovery may abandon a slow commit sooner. The fraction of a single object is unchanged.
