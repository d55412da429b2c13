# One slow request destroyed the next archive

- **Found by** the network tester, a model, from a lead of the operator's tester.
- **Symptom.** A proxy held the first write of `record`, whose retry succeeded, until a second `archive --overwrite` had ended. Both exited 0, and `verify` found every object missing.
- **Cause.** The first command deleted its marker although a request was in flight. So the second deleted its objects, which the late record named.
- **Fix.** After a record's write of 5 s or more to an object store, successful or not, the marker stays and says that its command has ended.
  The next overwrite keeps those objects and deletes the marker, and the one after it deletes the objects.
- **Test.** `test_slow_record_write_that_arrives_after_the_next_overwrite_names_stored_objects`.
- **Cost.** After such a write, the destination holds two checkpoints until the second overwrite.
- **Left.** The late record makes the archive the earlier one again, which is whole. A request that outlasts one overwrite and the start of another still breaks it.
  Only a conditional write would fence it, and [few backends have one](../destination-claims.md#options).
