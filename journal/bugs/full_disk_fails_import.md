# One full disk of five failed the restore from an archive

**Found by** the operations tester, a model. With `--from-archive`, all five machines exited with `cannot import the archive: No
space left on device`, although only one lacked space.

**Cause.** Each retry went to the same agent, and three failures of an object ended the job, wherever they occurred.

**Fix.** The retry goes to another agent ([broken_spare_blocks_repair.md](broken_spare_blocks_repair.md)). Only a missing or
damaged file counts toward the limit, and only on an agent that has imported another object, or once there is an agent for each rank and all have failed. The
error names the agent, and the status shows it during the import.

**Test.** `tests/unit/coordinator/test_import_failures.py` fails if every failure counts. The script holds.

**Cost.** An archive with a single, damaged object is tried once on each agent before the job fails.
