# One slow request left an export whose manifest named deleted files

- **Found by** the operator's tester, a model, who held one request to S3 until the command had ended. No release had it.
- **Symptom.** `export --overwrite` exited 0 after 17 s. Its manifest then named the staged files, which it had deleted.
- **Cause.** An overwrite writes two manifests to one key. The first write timed out, and its retry succeeded. The store applied the original request last.
- **Fix.** If the first manifest takes 5 s or more in an object store, the staged files stay, so both manifests are valid. The next overwrite deletes them.
  s3fs and botocore retry without reporting it, so only the duration shows a retry. Always keeping the files would double each export.
- **Test.** `test_slow_write_that_arrives_after_its_retry_leaves_a_complete_export`.
- **Cost.** After such a write, the export takes twice its room.
- **Left.** A request that fails at once and is still applied later, or that arrives during a later command, is the [limit of any request in flight](../destination-claims.md#limit).
