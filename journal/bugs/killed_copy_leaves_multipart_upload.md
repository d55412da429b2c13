# An interrupted copy to S3 left its multipart uploads in the bucket

**Found by** a tester of the archive, a model. No listing of objects shows them, but they take space until they are aborted.

**Cause.** Only the writer aborted its upload, which it cannot do if it is killed or cut off.

**Fix.** When a copy prunes the archive, it also aborts the uploads whose files it would be allowed to delete.

**Test.** `test_copy_aborts_only_the_multipart_uploads_of_earlier_copies`.

**Cost.** One request for each copy. The uploads stay if the bucket forbids listing or aborting them, and so do those of a killed `export` or
`archive` command. A lifecycle rule of the bucket removes them.
