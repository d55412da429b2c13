# Running with nobody watching

An independent check of [bad-machines.md](bad-machines.md) and [large-index.md](large-index.md). Their tests
shorten timeouts, shrink windows and copy scan results. These runs patch nothing: `stepmark node` launchers
with default settings on loopback addresses of one busy 32-core machine, and SeaweedFS. Steps sleep, so they
test the control plane and give no lost-time figure. Each ran once.

## Bad machines

There are 4 ranks, 2 spares and 200 zstd shards of uneven sizes. Each finished run had the output of a clean
one. Tests are in `tests/cluster/acceptance/test_bad_machines.py` unless another file is named.

| Fault of 0.2.0 | Result | Test |
|---|---|---|
| A machine raises `OSError(5)` from step 300, or loses its shards | One rollback, to a spare | `test_io_errors_and_lost_shards_move_ranks_to_spares` |
| A machine's worker dies every 3 s | The rank moves at the second death | `test_rank_moves_when_its_worker_dies_for_the_second_time` |
| A worker or an agent dies every 12 s, without spares | The interval falls from 18 s to 1-4 s at the third | `test_intervals_follow_the_crashes_of_an_agent`; in the simulator, `test_job_that_crashes_every_12_seconds_makes_progress` |
| S3 replies 503 for six minutes | It waited, but first evicted a healthy rank. Fixed below | `test_job_waits_while_s3_replies_503`, `test_ranks_that_wait_for_the_only_reader_report_the_outage_too`; `test_store_outages.py` |
| A coordinator is paused during `stop`, and leads the resumed job | The job finishes | `test_launches.py`: `test_coordinator_that_was_paused_during_a_stop_leads_the_resumed_job` |
| An invalid UTF-8 byte | The job fails and names the option. With it, the record is logged once in each epoch | `test_skipping.py`: `test_failed_job_continues_from_its_cursor_and_reports_each_record` |

These finished too: a machine whose shards get flipped bits, whose step hangs, that has two slots, that fails
after the loop, or that gets 403 or no reply from S3; a bad spare; no spare until one is started; unwritable index
caches; and the loss of the leader's machine during an outage. Six bugs each failed the job at the third attempt
with no machine left in quarantine: an exception or a segmentation fault in one rank or all, and an exception
before or after the loop.

## Large datasets

The files are 20,000 local links to one shard of 450,000 small records, and every link is scanned. All ranks
call `get_shard_sizes()` before the loop. An agent is killed after 90% of the scan. Later a file is added, and a
new machine takes rank 0. It read 7 MB before its first step, modules included, in every format.

| Format | Ranks | Index, MB | Peak of a worker, MB |
|---|---|---|---|
| Parquet, 11 constant columns, row groups of 1,000 | 6 | 7.2 | 301 |
| JSONL | 4 | 2.5 | 156 |
| JSONL, zstd | 4 | 9.2 | 152 |
| NumPy | 4 | 5.0 | 126 |
| Arrow | 4 | 4.3 | 162 |

With 20,000 small objects on S3, 8 ranks and a kill at 96%, all replies up to step 100 had 1.11 times the
dataset's size, with listings and headers. `experiments/large_index.py --scans 6`, whose records have 1 kB, gives
the two formats that were not measured. That 512 ranks need the same is extrapolated.

| Format | Index, MB | Peak MB, local | Peak MB, S3 |
|---|---|---|---|
| NumPy | 9 | 269 | 433 |
| Tar, gzip | 12 | 296 | 424 |

| Fault of 0.2.0 | Result | Test |
|---|---|---|
| `get_shard_sizes()` before the loop, then an added file | One scan, and the recovery ignores the file | `test_shared_indexing.py` |
| 9 million Parquet row groups | 7.2 MB | `test_compact_index.py`: `test_index_of_9_million_row_groups_is_small` |
| Memory of a scan on S3; tar is read twice, without progress | At most 424 MB | `test_scanning.py`: `test_scan_holds_neither_a_block_nor_all_headers`, `test_remote_file_is_scanned_once`, `test_progress_is_reported_within_one_tar_file` |
| A kill at 90% of the scan | The ranks then read 9-10% of the JSONL and Parquet bytes | `test_scanning.py`: `test_kill_at_90_percent_keeps_the_finished_shards` |
| A wrapper holds out a shard; rank 7 of 512 | 1.05 times the records' bytes | `test_wrappers.py`: `test_rank_7_of_512_reads_each_block_once` |

## Whose outage it is

In the tests and the simulator, all ranks met an outage in the same step. With uneven shards one rank needs its
next block first, and the others wait for it in the exchange. After 60 s it was evicted as a straggler, its
machine was blamed, and the job lost the 202 steps since its checkpoint.

| Option | Result |
|---|---|
| Never evict a rank that reports an outage | Not built: one machine with a broken route would stop the job |
| Wait if most machines report one | Not enough alone: a rank reads only 8 batches ahead, so most ranks make no request |
| Probe the store all the time | Not built: requests from 512 ranks for 30 hours |
| The same rule, and a rank that has been blocked for 15 to 30 s reads one byte of its last file | Chosen: outages of 4 and 6 minutes cost no failure. A machine that is cut off is still replaced after 60 s |

The others' wait counts only from the outage's end, or the rank that retries last would be evicted then. The
30-minute limit for a job that hangs stays, because a new process is the only cure for a stuck client.

A second fault: before the first checkpoint, a new worker waited only for an `OSError`, and s3fs wraps a refused
or closed connection in another type. After a crash in such an outage, the rank that lists the files failed
every 83 s, on two healthy machines in turn. The errors that the exception wraps now count too. The price is
that a wrong endpoint waits, with its URL in the status line, instead of failing.

`stop` during an outage also exited with 0 after that eviction had discarded steps. It now exits with 1 if steps
are lost.

## A broken spare looks fast

A spare that fails before its speed is measured stays untried, so a slow rank moved to it again whenever its
failures had expired. Simulated, with one rank 20% slow, for 2.8 times the hour that a failure is kept:

| The spare | Before | Now |
|---|---|---|
| Cannot reach the store | 6 moves and 6 evictions, each after a wait of 12 T | 1 and 1 |
| Raises an exception | At least 23 moves and 3 failures: the assignment undid most moves, after their restart | 1 and 1 |

| Option | Result |
|---|---|
| No move to a machine with a recent failure | Not built: it is still tried every hour, and a fast machine that crashed once idles for an hour |
| Keep failures for the job's life | Not built: a bug of an earlier launch would exclude healthy machines |
| A target that has failed and lost the moved rank gets a slowness of 8 | Chosen: the record already keeps slowness, and it fades to 1.2 in 17 hours |

The test is `test_broken_spare_gets_a_slow_rank_once_although_its_failure_expires`.

## Not fixed

If one machine's copy of a shard is damaged before the scan, with the same size, and that machine scans it, the
index has the damaged digest. The healthy machines then fail, and the job stops at its third attempt. Telling
which copy is right takes two more scans of it. The message now names this cause. Damage that breaks the
compression moves the rank instead.

## The unattended run

`experiments/unattended/` has the scripts. `start_store.sh` and `write_shards.py` set up the store, and
`train.py` is a DDP job that reads from it. `kill_workers.sh` makes a bad machine, `watch_job.py` logs the
status, and `compare_archive.sh` compares the archive with a clean run on local files.

A rehearsal on loopback had 14 launchers for 10 ranks, 2,400 steps, and default settings with `--archive`.

| Fault | What the job did |
|---|---|
| One machine's worker dies every 20 s | Quarantined it at the second death |
| One machine gets no reply from the store | Replaced it after 60 s of waiting |
| The store is killed for 7 minutes | Waited, with no failure |
| The leader's machine, which has a rank, is killed | Ran again after 2 s |

The other 13 launchers exited with 0. The weights, every rank's state and the 24,000 lines of output from the
archive equalled those of the clean run, and its status named the three machines.

### On 16 machines

Commit ad3d921 ran 10 ranks for 2,000 steps on 14 two-core VMs, with default settings and `--archive`. A 15th served 200
zstd shards and the archive with SeaweedFS, and a 16th did the clean run on local files. All figures are measured.

| Fault | What the job did | Cost in `status` |
|---|---|---|
| One machine's worker dies every 20 s | Quarantined it at the second death, and used a spare | 8.7 s |
| One machine is partitioned from the store | Named it after 7 s, and replaced it after 65 s | 67.9 s |
| The store is killed for 7 minutes | Waited, with no failure | 7:05 |
| The leader's machine, which has a rank, is destroyed | Ran again after 7 s, and still listed the earlier failures | 14.0 s |

The other 13 launchers exited with 0, and their machines were then destroyed. The weights, every rank's state and the 20,000
lines of output from the archive equalled those of the clean run. The archive's status and report named the three machines.

An earlier run of c5f4aec had the same result, but did not count: a move had taken the rank from the machine that I then
partitioned, so no read failed.
