Status: the cause is removed, but the case has not run again at that size.

# SIGTERM to 499 machines committed nothing within 30 s

**Found by** [the run at full size](../time-profile-after-tails.md). The leader aborted its upload, and was then silent for so long that two standbys replaced it in turn. All commands were killed after
30 s, 12 steps were repeated, and `status` found no leader. No committed data was lost.

**Cause.** Each signalled launcher polls the coordinators directly, and sends its notice with each poll. Every command discarded the coordinator's cached status, which takes linear time to build.
A second job on those machines sampled the leader's stack. It spent 16 of the 22 s after the signal in those requests, its ticks were up to 4.7 s apart, and its commit came after 16 s.

**Fix.** A notice keeps the cached status. Only a tick applies a notice, and each tick discards the cache.

**Test.** `tests/unit/coordinator/test_polled_status.py`. The simulator has no such cache, and its CPU time costs nothing.

**Left.** The 499 handshakes took another 1.1 s, and each poll still encodes and encrypts a reply. The samples cannot tell that time from the status's. The relays already carry both the notice and the status, so the direct polls could go.
