Status: the cause is removed, but the case has not run again at that size.

# SIGTERM to 499 machines committed nothing within 30 s

**Found by** [the run at full size](../time-profile-after-tails.md). The leader aborted its upload, and was then silent for so long that two standbys replaced it in turn. All commands were killed after
30 s, 12 steps were repeated, and `status` found no leader. No committed data was lost.

**Cause.** Each signalled launcher polls the coordinators directly, and sends its notice with each poll. Every command discarded the coordinator's cached status, which takes linear time to build.
A second job on those machines sampled the leader's stack. It spent 16 of the 22 s after the signal in those requests, its ticks were up to 4.7 s apart, and its commit came after 16 s.

**Fix.** A signalled launcher polls no coordinator while its relay has the leader's status. The relay sends the notice with its reports, and once to a
standby that has muted it. So a notice to N machines costs the leader no handshake, request or status beyond its usual broadcast. A notice keeps the
cached status, and new requests start the pass over all requests at most once a second, which was quadratic. At the job's end, only machines with a
coordinator ask for the list of nodes; all did for a moment.

**Test.** `test_signalled_launcher_polls_the_coordinators_only_without_a_relayed_status` counts the requests, and
`tests/unit/coordinator/test_notice_work.py` the passes and the standby's reports. `test_polled_status.py` counts the statuses.

**Cost.** A launcher learns of its release with the next broadcast, which takes up to a quarter of the failure timeout on hundreds of machines.

**Left.** While the leader has no quorum, and so at the job's end, each launcher polls directly, at most twice in a failure timeout on hundreds of
machines.
