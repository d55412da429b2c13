# A returning machine of an earlier cluster blocked repairs

**Found by** the tester of client histories, a model. After `--from-archive`, a machine of the old job became reachable again. It
counted as a spare, got the repair, and ignored it for good.

**Cause.** Only the formation of ranks left out the agents of another job.

**Fix.** The registry leaves them out, as it does that job's storage nodes. So repairs, archive copies, drains, the count of agents
and the status all ignore them.

**Test.** `test_agent_of_another_job_is_no_spare` in the simulator fails without the filter. The script holds.

**Cost.** None. `status` does not name such a machine.
