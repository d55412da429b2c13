# A suspended launcher of a deleted job took over the next job's directory

**Found by** the tester of the guards, a model. After Ctrl-Z, `rm -rf`, a new run and `fg`, the new job exited 1, and the old launcher ran nodes on its files.

**Cause.** Lease numbers start again at 1 in a new directory, and a holder ignored any lower number. Its renewal then created its own file again.

**Fix.** Any other holder ends the lease. A renewal rewrites only a file that it has just read its own id from. After a wipe it creates number 1 exclusively, as a new launch does, so a pause after the check cannot make both win.

**Cost.** One more read for each renewal.

**Test.** `test_holder_of_a_deleted_directory_yields_to_a_lower_number` in `tests/unit/launch/test_directory_lease.py`.
