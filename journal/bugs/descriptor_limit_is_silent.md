Status: partly open

# A hard descriptor limit stopped a job without a cause

**Found by** the design review, a model, by reading.

**Cause.** `serve_channels` and `CoordinatorLinks` discarded `EMFILE`, and no error named the limit. A storage node kept every idle connection of the
agents' pools.

**Fix.** Errors name `ulimit -n`. A node logs the error once, and a coordinator adds it to its status. A storage node closes the oldest idle
connection once those hold half of the limit.

**Measured.** With a limit of 1,024, `run` finishes with 100 workers. With 140 and 12 workers, it exits 1 and names the limit. Fourteen machines
finish with a limit of 64, and wait with 44.

**Test.** `tests/unit/transport/test_admission.py` and `test_status_names_a_recent_failure_to_accept_a_connection`.

**Cost.** A transfer that meets the closing of its idle connection fails, and is repeated.

**Left.** A coordinator needs about three descriptors for each machine until the job has a leader. One that has none left cannot accept `status`
either, so only the launchers that it has accepted, and its own machine's output, name the cause. A reserve of descriptors would go to the relays that
wait in the same backlog (by reading).
