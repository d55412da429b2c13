# The death of a worker with loader processes was reported as a broken link

**Found by** the platform tests: `test_unequal_shares_are_read_once_in_each_epoch` failed in 3 of 4 runs on Python 3.14 and 3.15. The result was
exact, but the failure had the wrong cause, and counted toward no limit.

**Cause,** inferred from the code. The agent reported the exit only after it had killed and reaped the worker's children. Its
heartbeats went on meanwhile, so after 0.3 s the leader took the peer's error for that of a link between two live ranks.

**Fix.** The agent reports the failure as soon as the worker has exited. It still waits for the children before it reuses the buffers.

**Test.** `tests/unit/agent/test_worker_death.py`. The failing test then passed 12 of 12 runs on those versions, under load.

**Cost.** None. A worker whose own exit takes over 0.3 s after its sockets close can still be blamed on a link.
