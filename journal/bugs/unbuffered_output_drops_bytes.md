# `output` dropped bytes under PYTHONUNBUFFERED

**Found by** the archive tester, a model. After a short write, the command exited 0 with a gap in its output.

**Cause.** In unbuffered mode, `sys.stdout` wraps a raw file and ignores the count that a write returns. Linux also shortens
every write to 2 GiB.

**Fix.** `main` puts a `BufferedWriter` under `sys.stdout`, for every command. It repeats short writes, and is flushed at
each line of text.

**Test.** `tests/unit/cli/test_unbuffered_output.py`. The script holds.

**Cost.** None.
