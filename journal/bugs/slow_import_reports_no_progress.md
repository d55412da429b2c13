# A slow import of a large object counted as stalled

**Found by** a tester, a model, as a lead. The leader reports `no progress for 30 s`, and gives the task to an idle agent. Only the missing progress was
reproduced, in the test below.

**Cause.** The read from the archive did not count its bytes.

**Fix.** It counts each range of up to 32 MiB. Below about 1 MB/s a task can still move, with a timeout that doubles each time.

**Test.** `tests/unit/reader/test_import_progress.py`.

**Cost.** None.
