# Reads failed while a leader had yielded to dead coordinators

**Found by** the tester of the cluster fixes, a model, with `--failure-timeout 20`. It was a regression of
[that yield](leader_without_peers_never_yields.md), and in no release.

**Cause.** The leader stayed away for one failure timeout, and a reader waits 10 s.

**Fix.** This yield lasts at most 5 s.

**Test.** `test_yield_with_a_long_failure_timeout_ends_before_a_read_times_out`. The tester's script passes.

**Cost.** A standby that needs longer to start its election does not take over.
