# Two `node` commands on one host counted as two failure domains

**Found by** the tester of the known cluster issues, a model. The loss of that host and one other made 22 of 28 objects
unreadable.

**Cause.** The default domain was `HOST:PORT`.

**Fix.** It is `--host`. On `127.0.0.1` and `localhost`, which no other machine can join, each command still counts as one,
as the nodes of `run` do.

**Two host names.** Each command binds an abstract Unix socket that names its job and its domain, and reads the others from
`/proc/net/unix`. A command without `--failure-domain` is refused if it finds another domain, and the message gives the option.
Only one kernel can list such a socket, so cloned virtual machines are never refused. Loopback addresses are exempt: a cluster
on them is on one machine by construction. Adopting the other command's domain was rejected, because it would depend on the order of the starts.

**Containers** with separate networks share only the kernel. Its boot id is no proof, because virtual machines from one memory image have it too. But the difference of the coarse wall clock
and the coarse monotonic clock is exact to the nanosecond, and each clone sets its own clock. It was equal in 60,000 reads from three network namespaces. Each storage node reports both values, and the
coordinators give the nodes of one kernel one domain, unless `--failure-domain` names theirs. A refusal would have needed a new option in every pod.

They merge only if the cluster has [at least three boot ids](two_containers_lose_data.md). Otherwise a cluster of containers on one machine, as in tests and demos, could store no checkpoint. So these still count too
many domains: such a cluster; one on two machines; and containers between whose starts the clock was set. Clones whose clocks were never set count too few.

| Default that was rejected, by reasoning | Why |
|---|---|
| The kernel's `boot_id` | Containers and loopback addresses on one host share it, so such a cluster would create no job, and a stored one would stop its checkpoints. It also changes at each reboot. |
| `/etc/machine-id` | Machines from one image often share it, so a whole fleet would be one domain. Many containers lack it. |
| The system's host name | It is the default of `--host` already. Containers on one host have different ones. |

**Test.** `tests/unit/launch/test_default_failure_domain.py`, and `tests/simulation/test_container_scenarios.py`. The script holds.

**Cost.** A cluster whose commands all run on one other address takes no checkpoint until they get distinct
`--failure-domain` names. The audit's deployment now passes them.
