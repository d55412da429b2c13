# A node with a slow disk never caught up, and counted as redundancy

**Found by** the history tester, a model. One machine of five restarted with an `fsync` of 1.5 s while the job committed five
times a second. It took no fragments, and `status` showed redundancy 2. After two other machines were destroyed, the job elected no leader.

**Cause.** The leader and the node both required the newest commit for a confirmation, and a disk that syncs more slowly than
the job commits never holds it. The same condition kept such a node from applying any commit, so it deleted no retired fragment
and reported no missing one. `redundancy` counted unconfirmed voters, which a bare majority cannot use.

**Fix.** The proposer keeps, for each process, the first commit that began after its promise, and confirms it once it reports
that version or a later one. A node applies its durable record once any later version of that generation is committed.
`redundancy` counts only confirmed voters and witnesses, and the processes that founded the job.

**Tests.** `tests/simulation/test_lagging_node_scenarios.py`. With real processes, the history above now ends with new commits.

**Cost.** After a restart, `redundancy` is lower for about one more write of the record.
