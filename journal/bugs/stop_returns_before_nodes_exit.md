Status: open

# A resume directly after `stop --join` exits 2

**Found by** the tester of the listed leads, a model. The old `node` commands ran for 9 s more, so the new ones said `directory is in use`.

**Cause.** `stop` waits for the exit of a local run only.

**Why it is open.** A launcher holds its directory until the coordinators have exited, so no node is left to report that it is free. A new command could
wait for the lock, but that would delay each correct refusal. No data is lost.

**Test.** `tests/cluster/acceptance/test_resume_after_stop.py` is expected to fail.
