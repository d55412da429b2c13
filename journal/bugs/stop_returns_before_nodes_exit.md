# A resume directly after `stop --join` exited 2

**Found by** the tester of the listed leads, a model. The old `node` commands ran for 9 s more, so the new ones said `directory is in use`.

**Cause.** `stop` waits for the exit of a local run only.

**Fix.** A launcher holds its directory until the coordinators have exited, so no node is left to tell `stop` that it is free. The new command
waits for the old one instead, for up to 90 s. If the old one's job is `running`, the refusal is still immediate.

**Test.** `tests/cluster/acceptance/test_resume_after_stop.py`.

**Cost.** Beside a command that serves or waits, a second one with the same `--dir` is refused only after 90 s. It says at once why it waits.
