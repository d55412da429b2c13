# A finished job exited 1 if its terminal had closed

**Found by** the operations tester, a model.

**Cause.** Rich's write to the terminal raised EIO.

**Fix.** Rich writes through the stream wrapper of the plain lines, which ignores errors.

**Test.** `tests/cluster/tools/test_standard_streams.py`. The script holds. **Cost.** None.
