# A paused reader kept the command from exiting after SIGTERM

**Found by** the signals tester, a model, with a paused pager on standard error, after the
[fix for slow readers](slow_reader_loses_last_prints.md).

**Cause.** A write to the blocked stream had no timeout.

**Fix.** Since commit a456c31, a write gives up on a stream that is blocked for 5 s after the signal. Its `poll` did not cover
[terminals](unread_terminal_blocks_exit.md), so a thread now writes.

**Test.** `test_sigterm_ends_the_command_while_its_reader_is_paused` in `tests/cluster/tools/test_standard_streams.py`.

**Cost.** Such a reader misses the last lines.
