# One coordinator port with another token ended the machines that had the right one

**Found by** the operations tester, a model. Two of four machines exited 2 with "the peer has a different job token".

**Cause.** The launcher exited at the first rejection, if no coordinator had answered yet.

**Fix.** It exits only if every coordinator of `--join` has rejected its last request. Otherwise it waits, and shows the rejection.

**Test.** `test_launch_ends_only_if_every_coordinator_rejects_the_token` in `tests/unit/launch/test_refused_coordinator.py`. The script holds.

**Cost.** A machine with a wrong token waits instead of exiting while a coordinator is down.
