# Serving commands exited 0 if SIGTERM directly followed `rollback`

**Found by** the tester of the listed leads, a model. Up to all five commands printed `finished`.

**Cause.** A launcher exited with the status of its last periodic poll.

**Fix.** It polls once more after SIGTERM. Its nodes run until 2 s after it has seen a rollback, so that a quorum answers the other launchers.

**Test.** `tests/unit/launch/test_serving_exit.py`. The tester's script passes.

**Cost.** Such an exit takes up to 2 s longer. The last poll waits about 1 s for silent coordinators, and without a quorum the last known outcome applies.
