# A damaged file replaced the fragment that an operator had restored

**Trigger.** A job fails with `damaged beyond repair`. The operator copies the intact fragments back from a backup and restarts it. Each
storage node renames its `.damaged` files back for another check, over the intact ones, and the job fails again. New in 0.4.0.

**Fix.** Neither direction of that rename replaces a file. The other direction had the same fault: a file that was set aside after a wrong
read may be intact. The other renames of the source move a file that the process has just written.

**Test.** `test_damaged_file_does_not_replace_a_fragment_from_a_backup` in `tests/unit/storage/test_read_errors.py`.
