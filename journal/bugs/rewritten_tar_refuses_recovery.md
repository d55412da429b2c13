Status: open

# A job that writes its own local tar shard cannot recover

**Found by** the library tester, a model.

**Trigger.** The code between two phases writes the next phase's records to one new local tar file, with the current time in the members' headers.
That is the default of `webdataset.TarWriter`. A worker dies in that phase, and the recovery writes the same records again.

**Symptom.** The job fails: `the loader differs from the checkpoint's: dataset is tar: 96 records in 1 shards, digest ...`. `--allow-change dataset`
expires at the next commit, so every later failure needs an operator again.

**Cause.** The launch's file list exempts such a dataset, but `check_input` (`worker/input_changes.py`) still compares its fingerprint, and a tar
block's digest covers the headers.

**Elsewhere.** A single loop that writes its training shards first. Correcting the manual may be the fix.

**Test.** `tests/known_bugs/library/rewritten_tar_refuses_recovery.py`, an expected failure. No fix has been tried.
