# A wiped `--no-storage` machine refused its own directory

**Found by** the storage tester, a model. The command exited 2, because the directory had `witness` and no `launch.json`.

**Cause.** `witness` and `witness-N` were missing from the names that a run directory may have.

**Fix.** They are in that list, so their owner is checked too. A damaged `launch.json` gives commands an error instead of a traceback.

**Test.** `test_directory_with_a_witness_needs_no_launch_info` in `tests/unit/launch/test_launch_access.py`. The script holds.

**Cost.** None.
