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
