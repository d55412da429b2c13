# Replacement machines that started first declared the data lost

**Found by** the core tester, a model. Three empty machines exited 1 before the six intact ones had started.

**Cause.** `--storage-nodes` empty nodes were taken for all nodes.

**Fix.** The job fails only once every coordinator of `--join` is up. Until then the status says what it waits for. If all
coordinators are on empty machines, it still fails: nothing names the others.

**Test.** `test_empty_machines_wait_for_the_other_hosts_of_join` in `tests/simulation/test_creation_scenarios.py`. The script
holds.

**Cost.** A launch without `--create` waits instead of failing while a coordinator is down.
