# Churn: what grows while machines come and go

**Problem.** A preemptible fleet replaces every machine many times. Any table with an entry for each machine that the job has ever seen
makes the record, the leader or an agent grow until the job ends. Reading the code found two such tables, and measuring found the rest.

**Method.**

- `tests/simulation/test_churn_scenarios.py` replaces 18 machines, half of them after a notice, and counts the entries of every
  container that the leader's machine reaches. It names no table, so it also covers future ones. It lowers each limit so that the run fills it.
- [`experiments/elastic_fleet/churn.py`](experiments/elastic_fleet/churn.py) does the same to real processes, and samples their memory,
  descriptors and files. One machine stays until the last tenth, because a leak shows only in an old process.

| What grew | With | Now |
|---|---|---|
| `launch_ids` in the registry and the record | Each launcher | The live ones, and the last 1,024 that are gone |
| The version vector | Each machine that has led | The last 1,024. An archive or a disk whose last writer is older counts as a copy's, and is refused by name. |
| `speeds.machines` | Each slow machine that a rank has left | The newest 2,048. It was found by reading, and no test fills it. |
| The coordinator's drain requests | Each notice | Those of a launcher that is gone are dropped after a minute. |
| The machines that have run a coordinator, and the nodes that the check for copied disks has seen | Each replacement in one term | The last 1,024, and the members of the adopted record |
| An agent's idle connections | Each machine that is gone, up to 128 | Closed ones are freed before a new one is opened. They had cost 117 descriptors and 92 MB in 19 minutes. |

The dead machines, the timeline, the failure log and the recorded drains already had limits.

| Rejected option | Why (by reasoning) |
|---|---|
| Forget a launcher as soon as it is gone | One that was only cut off would take the job's outcome for that of an earlier launch. |
| Treat a history beyond the version vector as the job's own | That would overwrite a copy's disk or archive on a guess. |

**Wrong guesses.** The simulator's first run seemed to stall with a dead seventh voter. Six live voters of seven survive as many losses
as six of six, so it keeps its vote until the next change. The relays' connections seemed to leak too, but only because the simulated
network has no TCP keepalive.

**Measured** with 11 ranks of 4 MB on 12 machines of one overloaded host, mostly on 6 contended cores. Steps sleep, so it is a
control-plane test, and gives no lost time. Sizes are the highest of any machine, in the first and the last sixth of the run.

| | A whole hour, before the fixes above and before relays | A whole hour with both |
|---|---|---|
| Faults | 125 losses, 55 notices and 56 killed processes. No original machine remained. | 117, 62 and 61. The same. |
| Result | Finished without an operator, and its 14,600 steps have the reference's output | The same |
| Notices | All met: 6 s at the median, 28 s at most | One missed, while its data was still moving on starved cores |
| An agent's descriptors | 114 to 233 | 65 to 65 |
| An agent's memory | 106 to 192 MB | 82 to 85 MB |
| A coordinator's memory | 35 to 44 MB | 34 to 42 MB |
| The record's file | 22 to 39 kB | 21 to 38 kB |
| Fragments on one disk | 19 to 20 MB | 19 to 18 MB |

The record and the coordinator still grew at the end, more and more slowly. The record's lists of dead machines are full only after 1,024
replacements, so their limits are shown by the simulator alone.

**Still growing.** `events.jsonl` and the ranks' logs are never rotated. The first gains about 1.3 kB for each commit. An agent keeps the name of
each storage node that it was told to read from, and the leader a counter for each step at which it replaced a straggler.
