# `pin --remove` exited 2 after it had taken effect

**Found by** the operations tester, a model. The next commit deleted the checkpoint before the command's poll.

**Cause.** The command looked for the checkpoint to see the effect.

**Fix.** It looks for its own id in the record.

**Test.** `test_unpin_succeeds_if_the_next_commit_deletes_the_checkpoint` in `tests/unit/cli/test_repeated_commands.py`. The
script holds.

**Cost.** None.
