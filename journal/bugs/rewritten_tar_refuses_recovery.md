Status: fixed in new jobs

# A job that writes its own local tar shard cannot recover

**Found by** the library tester, a model.

**Trigger.** The code between two phases writes the next phase's records to one new local tar file, with the current time in the members' headers.
That is the default of `webdataset.TarWriter`. A worker dies in that phase, and the recovery writes the same records again.

**Symptom.** The job fails: `the loader differs from the checkpoint's: dataset is tar: 96 records in 1 shards, digest ...`. `--allow-change dataset`
expires at the next commit, so every later failure needs an operator again.

**Cause.** The launch's file list exempts such a dataset, but `check_input` (`worker/input_changes.py`) still compares its fingerprint, and a tar
block's digest covers the headers.

**Elsewhere.** A single loop that writes its training shards first. Correcting the manual may be the fix.

**Fix.** From version 6 of the input rules, a scan also digests the names and data of the members, and the fingerprint has that digest with the
blocks' record counts. Reads are still verified by the blocks' bytes.

**Test.** `test_fingerprint_of_a_tar_file_covers_its_records_and_not_its_times`. The script holds.

**Cost.** A scan hashes the members' data twice; not timed. A stored job, and a wrapper that takes the fingerprint in module-level code, keep the
earlier fingerprint and its defect.
