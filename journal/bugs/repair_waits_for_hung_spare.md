# A repair waited without a timeout for a spare whose disk hung

**Found by** the tester of known cluster faults, a model. The redundancy stayed at 1 for 90 s, beside a healthy spare.

**Cause.** A task ended only with its result, or with its agent.

**Fix.** Agents report the bytes that a rewrite has moved. After six failure timeouts without progress, the task goes to another
agent. Each stall doubles that limit for the object, and a task goes on if no other agent is idle, so a slow task still ends. A
stall does not count toward the three failures that end an import.

**Tests.** `test_repair_moves_away_from_a_spare_that_cannot_do_it` in the simulator fails without the timeout.
`test_repair_that_takes_longer_than_its_timeout_on_every_agent_ends` covers slow tasks. The script holds.

**Cost.** An import reports no progress while it reads an object from the archive. A read of more than 30 s may be repeated on
an idle agent, which at most doubles its time for each doubling of the limit (not measured).
