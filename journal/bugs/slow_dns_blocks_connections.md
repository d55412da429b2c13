# One dead name server keeps machines from connecting

**Found by** the tester of assumptions, a model.

**Trigger.** The first of two name servers is silent, so each lookup succeeds after glibc's default of 5 s. One machine restarts. `--host` and
`--join` are names, as in the manual.

**Symptom.** After 150 s, the job still waits with `3 agents are up for 4 workers`. The machine's launcher prints that status, and nothing about DNS.
The job continues once the server answers.

**Cause.** `open_channel` in `transport/streams.py` resolves inside `asyncio.timeout`, which the relay sets to the failure timeout of 5 s. Each retry
discards the lookup and starts another. No address is cached.

**Elsewhere.** By reading: Every user of `CoordinatorLinks`, including connections to a newly appointed coordinator. Abandoned lookups occupy
asyncio's default executor. `ControlClient._query_coordinators` in `reader/client.py` allows 3 s for two lookups, so `status` and `stop` with names
should fail too.

**Fix.** Every connection resolves through `transport/resolver.py`, outside its timeout. Concurrent callers share a lookup. Each connection still
starts one, so a moved machine is found at once, but uses the previous result after 0.2 s or a temporary error. A failed lookup is named by `status`,
by the launcher's status line, and by a node that reaches no coordinator.

**Test.** `tests/unit/transport/test_names.py`. The script holds.

**Cost.** A thread for each lookup. With a slow name server, the first connection to a machine that has moved goes to its old address.
