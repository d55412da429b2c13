# Two kinds of cgroup limit are ignored

**Found by** the tester of assumptions, a model.

**Trigger.** The limit is `memory.high`, as with systemd's `MemoryHigh`. With `--hierarchical`, it is on a version 1 ancestor that the container
cannot see, as with an ECS task's limit. Only `hierarchical_memory_limit` in `memory.stat` shows that. The cgroup files are mocks, which leave 200 MiB
for a state of 100 MiB.

**Symptom.** `snapshot_location` stays `memory`. No real limit was set. By the kernel's rules, the first would throttle the job, and the second would
kill a process.

**Cause.** `_iterate_cgroup_headroom` in `agent/memory_usage.py` reads only `memory.max` and `memory.limit_in_bytes` of visible directories.

**Elsewhere.** By reading: Packing and prestart admission use the same figures.

**Fix.** A cgroup's limit is the least of `memory.max`, `memory.high`, `memory.limit_in_bytes` and `hierarchical_memory_limit`. What other containers
use of an invisible ancestor's limit cannot be read.

**Test.** `test_available_memory_of_host_and_limited_cgroups` in `tests/unit/agent/test_memory_usage.py`. The script holds in both variants.
