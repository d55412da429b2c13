# Two `node` commands on one host counted as two failure domains

**Found by** the tester of the known cluster issues, a model. The loss of that host and one other made 22 of 28 objects
unreadable.

**Cause.** The default domain was `HOST:PORT`.

**Fix.** It is `--host`. On `127.0.0.1` and `localhost`, which no other machine can join, each command still counts as one,
as the nodes of `run` do. One machine under two host names is not detected.

| Default that was rejected, by reasoning | Why |
|---|---|
| The kernel's `boot_id` | Containers and loopback addresses on one host share it, so such a cluster would create no job, and a stored one would stop its checkpoints. It also changes at each reboot. |
| `/etc/machine-id` | Machines from one image often share it, so a whole fleet would be one domain. Many containers lack it. |
| The system's host name | It is the default of `--host` already. Containers on one host have different ones. |

**Test.** `tests/unit/launch/test_default_failure_domain.py`. The script holds.

**Cost.** A cluster whose commands all run on one other address takes no checkpoint until they get distinct
`--failure-domain` names. The audit's deployment now passes them.
