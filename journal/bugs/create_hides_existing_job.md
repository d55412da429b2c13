# A repeated `--create` ran a second job beside the first

**Found by** the storage tester, a model. Three empty machines created a job, the intact machines' agents joined it, and
all exited 0.

**Cause.** Agents and launchers followed any leader.

**Fix.** Each process is bound to its directory's job, and coordinators keep other jobs' processes out of their registry
(`coordinator/other_jobs.py`). The coordinator that created a job fails it once another job with the same `--join` has a
quorum, unless that is the origin of its archive. After a failover or a restart, both jobs run, each on its own
machines, and name each other.

**Test.** `tests/cluster/acceptance/test_job_identity.py`:
`test_job_that_empty_machines_created_yields_to_the_intact_one`. The script holds.

**Cost.** A machine with another job's directory no longer lends its agents.
