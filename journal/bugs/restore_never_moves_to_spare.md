# A restore on a spare that could not reach storage held the job

**Found by** the tester of known cluster faults, a model. A firewall blocked one spare's route to the storage ports. It got a rank, and
the job waited beside a healthy spare, with a status that blamed the storage nodes.

**Cause.** A download had no deadline, because its data may really be unavailable.

**Fix.** `recovery/blocked_restores.py` compares the agent's error with the leader's view. If the part is readable, the status names the
agent's machine, and after four failure timeouts the rank moves, once a spare is ready. Each such move multiplies the timeout by 4.

**Tests.** `test_rank_leaves_a_spare_that_cannot_reach_the_storage_nodes` in the simulator fails without it, and
`test_rank_stays_while_no_machine_could_read_its_part` covers real outages. The script holds.

**Cost.** A download that fails once and then takes over 20 s may be moved once. A rank that runs, but whose uploads always fail, is
still not moved; the status names it.
