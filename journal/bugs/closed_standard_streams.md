# A closed standard output or error failed the job

**Found by** the operations tester, a model, with `>&-` and `2>&-`.

**Cause.** `sys.stdout` was None, and the exception ended the thread that read the nodes' pipe.

**Fix.** The command opens `/dev/null` for a missing stream, and no error ends a thread that copies prints. `output >&-` exits 1
with the cause.

**Test.** `tests/cluster/tools/test_standard_streams.py`. The script holds. **Cost.** None.
