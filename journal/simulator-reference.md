# Simulator reference

A seeded simulator runs the production state machines of the coordinator, the storage node, the
agent and the worker in virtual time, injects faults, and checks every promise after each event. A seed fixes the
cluster, the faults and the order of all events, so a failure replays exactly.

```sh
python -m tests.simulation.sweep --seeds 10000     # in parallel; exits 1 if a seed fails
python -m tests.simulation.sweep --replay 4711     # prints that seed's events and their digest
python -m tests.simulation.sweep --plant no_fencing
pytest tests/simulation                            # 240 seeds, the scenarios and the planted bugs
```

Seeds 0 to 9,999 pass. They contain 128,000 checkpoints, 34,000 generations, 9,800 wiped disks, 6,000
rolled-back disks and 4,900 destroyed hosts. A seed takes 0.17 s of CPU time on a shared AMD EPYC machine.

## What runs

| Production code | Model |
|---|---|
| Election, commit, membership, repair, compaction, failure detection (`CoordinatorMachine`) | Sockets, timers and disks |
| Voting, fencing and garbage collection (`StorageMachine`) | Erasure coding: any `data_count` fragments yield the object |
| Buffers, uploads, restores and worker restarts (`AgentMachine`) | Transfers, with redirects, deltas and shares |
| Snapshot decisions and output (`WorkerMachine`) | The step loop, the loader and the exchange |

A bug in a modelled part is outside the simulator's reach. The tests in `tests/cluster/` cover those
parts with real processes.

## Faults

A seed draws 3 to 7 storage nodes, 1 to 4 workers, up to one spare and 1 to 3 coordinators, on shared
or separate hosts. Each host's clock has its own offset and runs up to 5% fast or slow. During the
first 10 s, 4 to 20 faults strike, most of them just after a protocol message. The failure timeout
is 1.2 s. In the million seeds from 5,000,000, hosts also slow down, so ranks move. In those from
7,000,000, ranks have common content.

| Target | Faults |
|---|---|
| Network | Up to 40% loss and duplication, delays of up to 4 s, reordering, connection resets, one-way and two-way partitions |
| Process | Crash, pause, death of the leader, a worker that is stopped or hangs for good |
| Host | Power loss on some or all hosts, which drops unsynced writes; replacement by a new host |
| Disk | Failing or slow sync, lost or silently corrupt fragments, a wipe, a rollback to an older image; the last two on witnesses too |
| Operator | `stop` and resume, `drain` |

Temporary faults combine without limit. A permanent loss is injected only if all of this holds
after it:

- Every uploaded object that no commit has retired keeps `data_count` fragments.
- Each voter set that is in force or being prepared keeps a majority of its disks.
- At most one disk is an old image that no leader has confirmed. Meanwhile each set of `n` voters
  keeps `n - majority + 2` disks, or has witnesses and keeps them all.
- Each host can reach a coordinator through one of the addresses that it was started with.

If the remaining disks cannot rule out a lost commit, the simulated operator passes
`--accept-bare-majority`. 606 of 10,000 seeds need that: in 436 every host has a storage node, in 129
witnesses were lost too, and in 41 none was named. Any other stall or `failed` state fails the seed.

## Checks

| Check | Requires |
|---|---|
| `durable` (promise 1) | A reported commit is synced on a majority of each voter set. Each fragment of a new manifest's parts was intact when the last part was stored, and earlier output was present. |
| `independent` | Consecutive checkpoints share no object. |
| `exactly_once` (promise 2) | Each saved, restored and final state, and each saved cursor, equals that of a failure-free run. |
| `newest` (promise 3) | Commits form one history, and each generation starts at the newest one. |
| `fencing` (promise 4) | No node accepts a record, or serves a read or write, below the generation that it has promised. A rank runs once in a generation. |
| `complete` (promise 5) | Each checkpoint has every rank's part of the same step. `finished` follows the return of every rank. |
| `output` | Committed output is exactly the failure-free output up to the committed step. |
| `collection` | No fragment that a committed record names is deleted. |
| `buffer` | No buffer changes during its upload. |
| `bounded` | The record's checkpoints, segments and node names are bounded, and no garbage outlasts the job. |
| `liveness` | The job finishes once the faults have ended. |

## Planted bugs

`tests/simulation/planted_bugs.py` patches each bug in. A named scenario catches each one in the
test suite, and random seeds catch most.

| `--plant` | Bug | Check | Failing seeds of 1,000 |
|---|---|---|---|
| `prefetch_cursor` | The cursor counts prefetched batches | `exactly_once` | 1,000 |
| `missing_part` | A commit does not wait for the last rank | `complete` | 338 |
| `no_fencing` | Storage nodes serve any generation | `fencing` | 155 |
| `no_write_back` | A new leader acts on a record that it has only read | `durable` | 247 |
| `early_acknowledgement` | A node acknowledges a record before the sync | `durable` | 990 |
| `voting_empty_disk` | A wiped disk keeps its identity and its vote | `newest` | 29 |
| `no_unconfirmed_rule` | A node that has just started counts as current | `newest` | 18 |
| `no_probe_round` | An election ends after its first round | `newest` | 0 |
| `no_holder_confirmation` | Holders are not asked again before a commit | `durable` | 128 |
| `unverified_base` | A delta's base is not verified | `durable` | 32 |
| `unread_fragments` | Holders confirm without reading | `durable` | 22 |
| `shared_base` | All checkpoints use one base | `independent` | 694 |
| `unchecked_output` | A commit ignores lost output | `durable` | 0 |
| `unsynced_witness` | A bare majority commits without a witness | `newest` | 9 |
| `any_witness` | One witness is enough for a restart | `newest` | 5 |
| `unconfirmed_shutdown` | An old image records an orderly shutdown | `newest` | 0 |
| `differing_common_block` | A block that differs on one rank counts as common | `complete` | 972, from 7,000,000 |
| `share_without_upload` | A manifest names a share that nobody uploaded | `durable` | 1,000, from 7,000,000 |
| `collected_share` | Only the newest checkpoint keeps its shares | `collection` | 991, from 7,000,000 |
| `absent_as_wiped` | After a shutdown, an absent node counts as wiped | `fencing` | 0 |

`prefetch_cursor` is planted in the model's loader, so it tests the checker and not `stepmark.Loader`.

## Scenarios

Each race of the protocol has a test with a fixed schedule, in `tests/simulation/`:

| File | Covers |
|---|---|
| `test_election_scenarios.py` | Old and empty disks, stale member lists, write-back, duels, a returning old leader |
| `test_checkpoint_scenarios.py` | 511 of 512 parts, failing holders, buffer reuse, garbage collection, late nodes, the final checkpoint, broken links, a replay mismatch |
| `test_damage_scenarios.py` | Corrupt bases, lost output, disks that fail verification |
| `test_sharing_scenarios.py` | Common content, groups of equal ranks, a wrong plan |
| `test_restart_scenarios.py` | Restarts without a minority of the disks |
| `test_recovery_scenarios.py` | Cancelled uploads and preloads during an election or an import; a preload of an outdated or damaged part |
| `test_membership_scenarios.py` | Replacing every machine, drain and stop, relays, 3,000 checkpoints in bounded space |

To reduce a failing seed, replay it, start from `start_cluster()`, and repeat the faults that matter
with the methods of `Cluster`.
