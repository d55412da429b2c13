# `rollback` to a damaged checkpoint deleted the intact ones

**Found by** a tester, a model, by reading. The test reproduced it: the command exited 0 and left no newer checkpoint, although
a part of its target was lost.

**Cause.** Nothing checked the target.

**Fix.** The command first reads every fragment of the target, and fails if an object is lost or unreachable. Output is not
checked, because the newer checkpoints need the same bytes.

**Test.** `tests/cluster/tools/test_rollback_command.py`. There is no script.

**Cost.** One read of the checkpoint with its parity, through the command's machine. Not measured.
