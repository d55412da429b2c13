Status: fixed

# A recovery gives a healthy rank to a spare that is known to be slow

**Found by** a developer, a model, when a change of timing made `test_next_leader_carries_out_a_committed_move_and_avoids_the_slow_spare` fail.

**Trigger.** A recovery in which the surviving ranks' workers have no standby yet, and their import takes longer than a download.

**Symptom.** A ready spare replaces one of them for a quicker start, also if a move has just taken a rank off it. Steps are slow until another move.

**Cause.** `assign_ranks` ordered agents by readiness before speed.

**Fix.** A spare that is slower than the median, by its last rank or its steal time, comes after a rank whose worker only restarts. It still comes
before a spare that is not ready. Such a recovery waits for the import instead of the download.

**Test.** `test_slow_spare_takes_a_vacant_rank_but_not_that_of_a_restarting_worker`, and the scenario above.
