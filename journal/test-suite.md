# The test suite on 2 cores

`scripts/test` must pass in under 10 minutes on 2 cores. It took 11:43 there. The aim was 8 minutes,
with every check and every fault test's limits, timing, workload and seed unchanged.

All figures are measured on 2 of the 32 vCPUs of an AMD EPYC VM, with `taskset`, from a frozen copy.
Other work kept the remaining vCPUs busy, and that slows these two: one import took 118 ms of CPU time
at best and 156 ms in the median. Only two runs made at the same time can be compared. Each
configuration ran once, not three times.

On a separate machine, with only benchmarks on its other cores, `4aa44ca` took 7:55 for 1,093 tests. One failed,
because a cancelled read of an earlier test logged a retry; a cancelled read no longer does.

## Runs

| Pair | Commit | Tests | Scheduling | Wall time | Load average | Failures |
|---|---|---|---|---|---|---|
| | `94689eb` | 903 | 2 workers, work stealing | 11:43 | 1 to 29 | None |
| 1 | `94689eb` | 903 | 2 workers, long tests first | 12:27 | 22 to 59 | None |
| 1 | `94689eb` | 903 | 3 workers, long tests first | 11:21 | 22 to 52 | Two races; see below |
| 2 | `ac2406f` | 1,022 | 3 workers, long tests first | 9:15 | 37 to 81 | A renamed constant and a broken link |
| 2 | `ac2406f`, a fresh clone without SeaweedFS | 1,002 | The same | 9:21, of which 0:29 is the installation | 37 to 81 | The same two |
| 3 | `e87f62f` | 1,027 | 2 workers, work stealing | 9:22 | 27 to 55 | The same two |
| 3 | `e87f62f` | 1,027 | 3 workers, long tests first | 9:01 | 33 to 55 | The same two |

The limit is met, and the aim of 8 minutes is missed. The new scheduling gains 4% (pair 3). It does not
explain the 2 minutes between the early and the late runs: many source files changed between them, and so
did the other work on the machine. That cause was not isolated, so a slower machine may exceed the limit.

## Where the time goes

A sampler read the CPU time of every descendant process in the first run. It missed the first minute,
and saw 1,118 core-seconds.

| Processes | Count | Core-seconds |
|---|---|---|
| Storage nodes, agents and coordinators | 1,193 | 397 |
| Workers | 443 | 198 |
| Workers of the PyTorch tests | 36 | 127 |
| pytest, with the simulator and the loader processes that it forks | 166 | 174 |
| `stepmark run` and `stepmark node` | 174 | 110 |
| SeaweedFS | 1 | 20 |

The suite is bound by process starts. A node uses 0.33 s in its whole life, and 0.16 s of that for its
imports. Stepmark's own modules are 14 to 18% of those; most of the rest is `asyncio` and what it imports.

## Options

| Option | Gain by itself | Decision |
|---|---|---|
| 3 workers instead of 2 | 9% in pair 1. Idle time fell from about 175 to 45 core-seconds. | Taken |
| Long tests first, and one worker for all S3 tests | Not measured alone. With 2 workers it raised the idle time, from about 100 core-seconds: no CPU-bound test is left to run beside one that waits. | Taken with 3 workers; SeaweedFS starts once |
| No garbage collection during imports | 156 to 141 ms for a node and 319 to 281 ms for a worker, in medians of 20 alternating runs. Projected: 35 core-seconds. | Taken: `protocol/entry_point.py` |
| `PYTHONMALLOC=malloc` with huge pages; `PYTHONNODEBUGRANGES` | Between -5% and +5% of the import time | Rejected |
| No 15 s warm-up of SeaweedFS | Version 4.18 has no option for it. The other workers use the cores meanwhile. | Left |
| Precompiled libraries | The fresh clone, which compiles on first import, was no slower, with 20 tests fewer. | Left |
| Fork the nodes from a server that has imported them | Projected: up to 170 core-seconds | Not built |

The fork server is the largest gain that is left. A node would no longer be the launcher's child, which
the parent-death signal and the safe kill of its process group rely on, and `ps` would not show its name.
A real machine starts three nodes in parallel, and would gain nothing at launch.

## With the program corpus

The limit is now 10 minutes on 32 cores, and the suite need only pass on 2. Each of 178 programs is launched
five times. One run each, sampled every 0.2 s at a load average of about 130, in core-seconds:

| Program | 6 workers | 25 nodes | 7 commands |
|---|---|---|---|
| `numpy_constant_in_helper_and_config` | 2.4 | 5.3 | 2.8 |
| `torch_averaged_model` | 16.4 | 4.2 | 2.5 |

That projects to about 3,000 core-seconds for the corpus, or 25 minutes on 2 cores. A PyTorch program
spends most of it in six imports, one after another, so a test occupies little more than one core. With one
pytest process for 4 cores, most cores would be idle; there are now 3 for 4. The S3 group runs on one
process, and now starts early so that it does not end last. Neither change was timed by itself.

## Races in tests

With 3 workers on slow cores, two tests failed although the system was right.

- The audit lists the checkpoints and pins the newest. The `pin` command took 4 s, three more checkpoints
  retired that one, and the fault never fired. It now pins a newer one, but only after a listing has
  confirmed that the refused step is gone.
- The archive tests take a middle checkpoint of a short job. That job committed only steps 2 and 40, and
  the middle of two was the last. They now choose among the steps before the last.

## A second reading of `064c751`

The monitoring test pauses a rank, kills the whole job later, and checked the detection time of the last
loss in the log. After a failure it was changed to check the first.

The system was not at fault. The kernel kills the nodes one by one, so a coordinator can see an agent's
connection close before its own end. In 25 kills of a healthy job, one logged a loss, 9 ms after the kill
and with a detection time of 0. That agent was really dead. The log of the original failure was not kept.

The changed test was weaker: it accepted any later loss, such as a spare that exits after it takes the rank.
Since `651ca84` the test requires exactly one failure, the loss of rank 1, outside the interval of the kill.

## Two failures under load

`test_checkpoint_commits_while_a_rank_is_paused_with_its_gate_closed` kills its launchers and starts them again. Once, the new
launcher found its agent's port in use. A worker inherits that socket, and exits only after its agent, so a scheduler's restart
could meet the same race. The launcher now retries a busy port for 10 s. The test is unchanged.

`test_slow_machine_is_shown_and_replaced[train_ddp]` failed beside an audit, at a load average of 120 on 32 cores. It fails in the
same way on two cores with six busy loops. There the ranks took 20 s to start, and the remaining minute could not repay twice
that, so the planner rightly moved nothing. The test is unchanged, and so assumes a start of under about 20 s.

## The fast tier

`scripts/test --fast` must take under two minutes, and need no list of tests. All runs had 4 of 32 vCPUs, once each.

| Selection | Tests | Pytest processes | Host's load average | Wall time |
|---|---|---|---|---|
| The first 3 tests of each unit file, 2 of each simulation file and 1 of each fault file | 748 | 3 | 56 to 73 | 272 s |
| The first test of each unit and scenario file, and three with real kills (taken) | 304 | 3 | 48 to 73 | 137 s, 149 s |
| The same | 304 | 6 | 31 to 48 | 142 s |
| The same | 304 | 3 | 11 to 31 | 97 s |

A leftover job shared those cores in all runs but the last. A time limit over a round-robin order was rejected without a run, because
the selection would depend on the machine. A marker on each test would need upkeep.

## CI under 30 minutes

CI took about 37 minutes on 32 cores before its last stage: 19.5 for the main suite and 12.7 for the platforms. The known bugs were
to add 4 to 6. All figures below were measured once, on 5 cores that other runs shared, so CPU time is given where it is known.

**The unit tests of the state slowed down as their process aged.** Each test starts a loop up to 17 times, and a profile showed two costs
that do not belong to the test.

- Each start scans all unfrozen objects for the iterators around the batches. Libraries that a test imported, and the garbage
  of earlier tests, were not frozen.
- The tests' `is_job_module` accepted every imported `*_job` module of the suite, so each snapshot digested their globals. That is also how
  [an unrelated job's function](bugs/freed_wrapper_exempts_other_object.md) appeared in a failure.

| Change | Gain |
|---|---|
| Only the test's own jobs are job modules, and imported libraries are frozen | Four files on 3.14: 706 to 235 s of CPU time. The two were not timed apart. |
| A collection after each test, which also keeps finalizers out of later tests | Not timed. Without it, a scan met 13,000 to 42,000 objects and took 2 to 8 ms. |
| `OPENBLAS_THREAD_TIMEOUT` for the tests' processes | An import of NumPy on 5 cores: 0.35 to 0.13 s of CPU time. The spinning grows with the core count. Workers already had one thread. |
| The known bugs and `mypy` run beside the simulation, which has no real time, and no longer beside the cluster tests | Projected: 3 minutes. The scripts take 1,500 s in total, and the longest 176 s. |
| Libraries are compiled once, before the tests | Projected: under a minute for each of two stages |

With these, `tests/unit` and `tests/fixtures` without `test_stored_runs.py` take 1,600 s of CPU time on 3.11. The whole of CI is projected at 25 minutes.

| Rejected | Reason |
|---|---|
| Fewer seeded tests on the platforms | A wrong guess: those of the coordinator and the quorum take 26 s of CPU time. |
| conda-forge's optimized Python 3.11 for the main suite | Imports of PyTorch took 1.9 to 2.0 s instead of 2.1 to 2.7, and a sample of 174 tests passed. But CI would then test another interpreter than `scripts/test` does. |
| More pytest processes | A program test already uses 1.1 cores, so 24 of them nearly fill 32. |

## Tests that depended on the machine

Seven upload tests have a `failure_timeout` of 2 to 8 s, within which the real disk had to finish its `fsync` calls. With 4.5 s added to each call,
all seven failed. That may be the unnamed failure in `tests/unit/parts` beside the known bugs. They now store their fragments in `/dev/shm`.

The unit tests were also run in shuffled orders on 3.11, 3.14 and 3.15, and those of the network code with their process stopped for 0.6 s
at random times. No assertion failed.

`test_3000_checkpoints` has no room in its bound, but does not vary: with two hash seeds, all its records had the same sizes, of at most 2,501 bytes.

## A slow host

CI ran twice on 12df0140. The first run took 1,595 s and failed one test. The second took 2,620 s and failed three others.
Shortly afterwards the host stole 32% of the machine's CPU time. One pass by hand had said little about a suite with such races.

| Test | Cause |
|---|---|
| `test_unequal_shares_are_read_once_in_each_epoch` | [The product](bugs/loader_processes_import_torch_in_each_epoch.md), on Python 3.14 and later |
| `test_first_hosts_are_replaced_in_turn_and_their_empty_replacements_join` | [The test](bugs/test_moving_coordinators_lists_referrer.md), if one machine starts late |
| `test_sigterm_ends_a_launcher_whose_directory_hangs`, `test_machines_show_their_setup_in_the_archive` | [The tests](bugs/sigterm_tests_fail_under_load.md). The second looked like a hang of the product, which was a wrong guess. |

Overload and random delays of process starts then found [more](bugs/acceptance_tests_assume_quick_starts.md). [changed-tests.md](changed-tests.md) has each change.

The other failures under overload were timeouts of correct jobs. A test uses between none and four cores, the heaviest run first, and a niced thread
that copies to an archive gets almost no time on a saturated machine. `tests/cpu_admission.py` therefore starts a test with many processes only while 5% of the cores' time is idle,
after steal time. No limit of a test changes, but tests meet fewer interleavings by chance.

These runs had the acceptance, fault, tool and audit tests, about 670. Each ran once, beside other work on the other cores, and not on the same commit:

| Cores | Pytest processes | Admission | Time | Failures | Longest wait, of 90 s |
|---|---|---|---|---|---|
| 10 | 12 | Yes | 523 s | 0 | 38 s |
| 10 | 26 | No | 544 s | 2 | 90 s |
| 11 | 30 | No | 541 s | 2 | 90 s |
| 11 | 24, with the fixtures, the corrected tests and start delays of up to 2.5 s | No | 794 s | 0 | Not compared |

So overload gained no throughput. The process counts differ, so the table does not show the gain of admission alone.

With admission, all 6,920 tests outside the simulation then ran twice on 32 cores, with 24 processes:

| Machine | Time | Failures | Largest share of a timeout that a wait used |
|---|---|---|---|
| Beside one tester | 743 s. CI's first run had taken 864 s without admission. | 0 | 38% |
| Beside the bug scripts, the audit and the sweep, at a load average of 60 to 100 | 1,507 s | 0 | 46% |

| Rejected without a run | Reason |
|---|---|
| Repeating a failed test | It hides the product's races. |
| Longer timeouts | They are the fault tests' limits. |
| A smaller fixed number of processes | It idles a quiet machine, and still overloads a slow one. |
