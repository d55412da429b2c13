# `stop --dir` ignored `--timeout` while the launcher was suspended

**Found by** the operations tester, a model. The job had stopped, but the command waited for ever.

**Cause.** The wait for the directory's lock had no deadline.

**Fix.** It ends at `--timeout`, with exit code 1 and a message that the job has ended.

**Test.** `test_stop_ends_at_its_timeout_while_the_launcher_holds_the_directory` in
`tests/unit/cli/test_repeated_commands.py`. The script holds.

**Cost.** None.
