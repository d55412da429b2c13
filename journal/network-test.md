# Notices, slow leaders and hostile machines

A tester, a model, ran real commands on the commits after bc3e87d5.

| Test | Runs | Result |
|---|---|---|
| Notices to 3 or 4 of 8 machines of a running or served job, whose disks were deleted at their exit. The leader was killed, paused or delayed by 2.5 s, or the relays were killed. | 11 | `verify` passed in all. |
| The same with the signalled machines' relays paused | 3 | Four paused relays left no quorum, and the commands said to keep their directories. With three, no data was lost, but two commands waited for about 120 s. |
| Nine commands, a notice and `stop`, after the leader's delay had risen to 2.5 s | 1 | No answer was older than a commit before its start. Commands took 18 to 47 s. `logs` had nothing to show. |
| A name server that drops or fails queries, with a kill, a notice or a restart | 9 | The job ran on until a recovery. See below. |
| 1 to 5 of five disks full, with a kill, a notice or a restart | 6 | The job went on, or `status` named the disks. |
| A hard `ulimit -n` of 32, 38, 42 and 48 | 4 | At 48 the job survived a failover. Below that, launchers exited and named the limit. |
| The scripts of a stepped clock, an undo's copies, a rollback's note, a late manifest and a paused copy of the logs | 5 | All held. |

It found [a late record](bugs/late_record_breaks_next_archive.md), [a late renewal](bugs/late_renewal_restores_revoked_claim.md),
[exports of a discarded step](bugs/export_uses_discarded_step.md), [a storage node that did not restart](bugs/slow_lease_blocks_storage_restart.md),
[an unnamed name server](bugs/dead_name_server_is_not_named.md), [a wrong state in a scrape](bugs/slow_leader_is_scraped_as_starting.md),
[tracebacks for options](bugs/option_bytes_print_traceback.md), and commands that ignored `--timeout` while a leader was paused.
[A round trip of 15 s](bugs/long_round_trip_blocks_commits.md) was fixed later.

## Leads

- With `ulimit -n 38`, a launcher's search thread printed a traceback from a handshake.
- By reading, a machine takes a `--join` entry for its own if that resolves to any of its addresses. A service address that every host has, or a cloned `/etc/hosts`, would make several machines the first host.
- Not tried: Slurm's heartbeat, an empty machine on another job's former host, and names that change while the resolver is slow.
