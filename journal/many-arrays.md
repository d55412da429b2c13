# Snapshots of many arrays

With 400 MB in about 300 arrays, a rank on a 2-core VM paused for 29 ms, and for 23 to 29 ms again for the
reference digests. The benchmark showed 3 ms and no second pause, because its 25 arrays of 16 MB had huge pages.
NumPy asks for those only from 4 MiB, and PyTorch's tensors had none here. The benchmark's default is now 300
arrays of log-normal sizes, and it reports both pauses.

With 4 KiB pages, [write tracking](snapshot-pause.md#write-tracking) cost more than the direct copy that it replaced.

All figures are milliseconds, measured with `experiments/snapshot_phases.py` in one pinned process, without an agent
or an upload. The 32-core VM had a load of 40 to 70 from other programs, and the same code varied by up to 1.7x.
Each is the range of three runs, and a run's figure is the median of five snapshots. They are no measurement of c.

## Against 0.2.0

The runs alternate. "Blocked" is the time that the two following steps wait for the GIL or a kernel lock, which no
event reports. The module has GPT-2's number of layers and tensors at half its width, and 400 MB with Adam and the
gradients.

| Case | Version | Pause | Digest pause | Blocked |
|---|---|---|---|---|
| 300 arrays, 2 cores | 0.2.0 | 32-39 | 24-31 | 22-43 |
| | Now | 11-16 | 10-14 | under 1 |
| 300 arrays, 1 core | 0.2.0 | 30-41 | 22-24 | 0 |
| | Now | 30-52 | 22-38 | 0 |
| Adam writes late, 2 cores | 0.2.0 | 52-57 | 37-49 | 25-54 |
| | Now | 29-45 | 22-31 | 7-13 |
| Adam writes early, 2 cores | 0.2.0 | 55-98 | 50-66 | 4-6 |
| | Now | 34-66 | 29-60 | 3 |

Nothing changed for one core. In its slowest run the state's update took 1.7 times as long too.

## Each change by itself

300 arrays on 2 cores, with one change switched off (`--without-scan` and so on). These ran side by side, at a
slower moment than the table above.

| Switched off | Pause | Digest pause | Blocked |
|---|---|---|---|
| Nothing | 16-17 | 14 | 1 |
| Protect with `PAGEMAP_SCAN`, not `UFFDIO_WRITEPROTECT` | 21-33 | 20-31 | 1-2 |
| Track adjacent arrays as one range | 23-24 | 21-23 | 30-40 |
| Defer arrays from 256 KiB, not 1 MiB | 15-25 | 14-24 | 5-16 |
| Scan and unprotect long ranges without the GIL | 12-17 | 13-14 | 43-62 |

| Other change | Figure | Without | With |
|---|---|---|---|
| Start the background thread after the pause's own copies | Pause | 20, 20, 52 | 17, 17, 18 |
| Use the dry run's result for the first snapshot's digests | First digest pause | 30-41 | 12-15 |
| Prefault without the GIL | Delay of a thread on the other core, for each buffer | 170-270 | 50-140 |

The run of 52 ms had a direct copy's times. I did not keep its log, and it did not recur.

`mmap.madvise` holds the GIL, and mapping a buffer's pages is 40% of a prefault here. A job allocates its third buffer
after its first local snapshot, and a new worker maps them all. I infer that this is much of the 0.5 to 0.8 s of a
generation's first snapshot on VMs with slow page faults, but did not measure it there. A prefault that was requested
during another was also dropped, and the buffer of the first snapshot came last. Both are fixed, and neither was timed.

## What failed

- **Protecting with a scan that has no output** took 4 ms in place of 14 to 25, and passed every test. But the
  kernel drops the protection bit of a writable page that is being migrated at that moment, so the page counts as
  written. That is safe, but aborts the checkpoint for all ranks. A test with `mbind` showed it. The scan now
  protects only present pages, which is as fast, and `UFFDIO_WRITEPROTECT` the rest.
- **Using `UFFDIO_WRITEPROTECT` for a whole range with any absent page** lost the gain: one untouched page between two
  arrays sent 320 MB the slow way.
- **Fewer calls alone** did not speed up `UFFDIO_WRITEPROTECT` (298 calls: 25 ms, 3 calls: 22 ms). Its cost is per page.
- **Copying in pieces under 1 MiB**, so that glibc might choose another routine, gained nothing: 1.13 to 1.16 times a
  plain copy for 300 arrays, either way.

## What remains

- **The direct copy on one core** takes 1.3 to 1.7 times a plain copy for 300 arrays. I found no regression in the
  copy itself: 0.1.0 takes 1.21 to 1.24 times for 25 arrays and 1.31 to 1.45 for 300, and this version 1.24 to 1.27
  and 1.17 to 1.44. One array takes 1.0, because only it gets [non-temporal stores](snapshot-pause.md#the-direct-copy).
  The walk over the state adds 3 to 5 ms.
- **Each pause for 300 arrays** is about 5 ms of protection, 2.5 ms for the check of pinned pages, and 3 to 5 ms of
  Python. The check of variables takes under 1 ms when the job has none.
- **With Adam, the walk is most of the pause:** 18 to 30 ms, and again for the digests, with no single hot function. A
  step can replace any tensor, so the second walk cannot reuse the first.
- **A generation's first snapshot** is still a direct copy, of 28 to 50 ms.
- **The start of a generation** is slower than in 0.2.0, by less than 1% of R:

| State | Version | Constructor | Restore | First batch |
|---|---|---|---|---|
| 300 arrays | 0.2.0 | 2 | 29-50 | 2-3 |
| | Now | 4-6 | 34-56 | 6-18 |
| Adam | 0.2.0 | 27-54 | 51-79 | 11-18 |
| | Now | 24-32 | 68-108 | 16-26 |

## The pauses of the whole job

The benchmark paused for 27 and 15 ms on VMs, although the first table has 11 to 16 for the first pause.
`snapshot_phases.py` has no job code, and the benchmark has 166 variables, most of them functions and class attributes.
Timers around each phase of a real worker (`stepmark bench --workers 1 --cores-per-worker 2 --snapshot-seconds 2.5`)
reproduce both figures. Each range is of six runs' medians, at a load of 25 to 55.

| Phase | Pause | Digest pause |
|---|---|---|
| The check of variables | 8.5-12.5 | |
| Protection | 5.3-6.9 | 4.7-7.0 |
| The check of pinned pages | 2.2-2.6 | 1.6-2.5 |
| The walk and the layout | 4.6-5.4 | 1.2-2.1 |
| Small arrays, and the partial pages of large ones | 3.0-3.9 | 4.5-5.5 |
| All | 24-32 | 12-18 |

Two changes shorten the check, and alter no digest. Three alternating runs:

| Version | The check | Pause |
|---|---|---|
| Before | 11.1, 8.5, 10.7 | 31, 24, 30 |
| A view of an allocated array, such as the result of `all_reduce`, needs no read of `/proc/self/maps` | 8.6, 6.0, 7.2 | 25, 18, 20 |
| Also, a slot's descriptor counts by identity | 6.9, 5.7, 7.2 | 21, 21, 26 |

The gain is about 3.5 ms, and the rest of the difference is noise. The second change is within the noise here; a timer
around each variable gave the descriptors 2.8 of 9.7 ms. c was 64 ms on VMs, so it probably **still misses its target**
of 50 ms. No remaining phase is over a fifth of the two pauses. Omitting the digests of a local snapshot would meet
the target, but its resume would be unverified.

Merging the state's pages with `MADV_COLLAPSE` cut the protection from 5.1-5.8 to 3.4-5.7 ms. Small arrays lie between
the large ones in a real worker's heap, so only 180 of 400 MB were in huge pages. That does not justify a change to the
job's memory, and it was removed.

## The floor of the direct copy

`experiments/direct_copy.py` times the copy alone, relative to a plain copy of 22 to 26 ms. Three runs, each the median
of 21 alternating repetitions:

| Pages of the state | Pages of the buffer | Whole arrays | Pieces of 256 KiB |
|---|---|---|---|
| One array, huge | 4 KiB | 1.11, 1.11, 1.03 | |
| As allocated | 4 KiB | 1.19, 1.21, 1.15 (today's) | 1.19, 1.08, 1.06 |
| Merged | 4 KiB | 1.18, 1.10, 1.11 | 1.10, 1.06, 1.02 |
| As allocated | Huge | 1.13, 1.16, 1.13 | 0.99, 0.98, 1.00 |
| Merged | Huge | 1.09, 1.11, 1.07 | 0.96, 0.99, 1.00 |

When other programs slowed the plain copy to 32 and 34 ms, today's took 1.36 and 1.56 times as long.

**The pause's target of 1.2 is missed, and none of these would meet it.** The walk and the check take 9 to 12 ms, which
is 0.4 of a plain copy. Pieces do gain about 2 ms here, contrary to the result above, but alternating them in a real
worker showed nothing (37-44 against 33-49 ms). Huge pages in the buffer need `MADV_COLLAPSE`, which overrides the
host's `shmem_enabled=never`. Neither was adopted: with one core, [C is about 9 s](gated-uploads.md#measured).
