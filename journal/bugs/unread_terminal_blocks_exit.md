# After SIGTERM, the command never exited if nothing read its terminal

**Found by** the tester of stops, a model, with a pseudo-terminal that stands for a stalled SSH connection.

**Cause.** A write followed a `poll`, but only a pipe promises room for `PIPE_BUF` bytes. A terminal reports any room.

**Fix.** A daemon thread writes, and the caller's wait for it has the timeout, whatever the kind of stream. That took 96 µs a
line on a busy host, against 8 µs before. So the job's prints, whose own thread is joined with a timeout, bypass it (2.5 µs),
except under the live display.

**Test.** `tests/unit/cli/test_streams.py`. The script holds.

**Cost.** One thread.
