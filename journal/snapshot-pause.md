# The snapshot pause

The job stands still while a worker copies its state. The floor is one copy of 400 MB. The targets are
1.2 times that with one thread and less than 1.0 with two. All figures are measured on 2 cores of a shared
32-core AMD EPYC VM (glibc 2.36), where the same code varies by up to 2x from minute to minute.

**Choice:** with a spare core, copy large arrays after the pause and let the kernel report writes
([below](#write-tracking)). Otherwise copy directly, one `memmove` per array.

## Moving the copy out of the pause

`experiments/snapshot_overlap.py`: 403 MB, a step of a 50 ms sleep (the exchange wait) and an update.
Milliseconds added to the step, median and range of 7 alternating runs. This is a microbenchmark and
gives no lost-time figure.

| Design | All of the state changes | 5% changes |
|---|---|---|
| Direct, 1 thread | 34 (27-37) | 33 (32-39) |
| Direct, 2 threads | 29 (24-34) | 26 (20-28) |
| Copy during the wait, then compare and recopy 1 MiB blocks, 1 thread | 43 (37-52) | 41 (36-46) |
| The same, 2 threads | 31 (25-35) | 23 (21-25) |
| `fork`, and the child copies | 272 (202-305) | 203 (184-275) |
| `mprotect` and a background copy, if no write ever faulted (a bound, unsafe) | 21 (12-23) | 2 (2-3) |

- I expected copy-and-compare to win on frozen state. It does not: proving that a block is unchanged reads
  800 MB, which costs as much as reading 400 MB and writing 400 MB. Its best case gains 3 ms, within the
  noise, and it doubles the memory traffic.
- `fork` loses on frozen state too. The child probably pays to fault in the shared buffer (not profiled).
- Write protection is the only design with a real gain, and only the bound was built. Its snapshots were
  right because the sleep outlasted the copy. A correct version needs a SIGSEGV handler, which cannot be
  written safely in Python, and writes by the kernel never reach such a handler: `readinto` a protected array
  fails with EFAULT, which the experiment shows. That changes what user code may do.

## Write tracking

I had taken for granted that a write must be *stopped* until its page is copied. It only has to be *noticed*,
because a checkpoint may be aborted. That removes every objection above.

| Design | Verdict |
|---|---|
| Blocking `userfaultfd` protection | Not built. The faulting thread may hold the GIL, so the copier must be another process. Without a privilege, writes by the kernel fail with EFAULT. |
| Asynchronous protection, then `PAGEMAP_SCAN` | Chosen. No write blocks or fails, no privilege is needed, and every error leaves a page marked as written. |

The steps for 25 arrays of 16 MB, in ms, as the range of four runs on a loaded machine:

| | Huge pages | 4 KiB pages |
|---|---|---|
| Protect, which is the pause | 4.1-4.8 | 14-19 |
| Copy with `process_vm_readv` (chosen) | 68-81 | 101-128 |
| Copy with `pwrite` | 100-172 | 93-124 |
| Copy with `memmove`, which would crash on an array that the step frees | 59-80 | 58-76 |
| Scan and unprotect | 4.5-7.5 | 24-34 |
| The next update, before and after | 39-48, 33-47 | 29-41, 24-46 |

By itself, against the commit before (8 workers with 2 cores each on an idle machine, 1.2 s steps, 6 checkpoints,
three alternating runs, ms):

| | Direct | Write tracking |
|---|---|---|
| Pause | 72, 77, 77 | 3.9, 2.4, 3.0 |
| C, raw | 165, 110, 97 | 90, 49, 54 |
| C, drift-corrected | 109, 119, 102 | 46, 23, 46 |
| Of that, a slower state update | 30, 41, 33 | 33, 16, 35 |
| L | 1,350, 1,527, 1,517 | 1,765, 1,513, 1,688 |

On 2-core VMs the pause fell from 39 to 3.4 ms within one run, with no abort in 22 checkpoints of 16 ranks. That
is 3% of C there, so it does not show in their lost time.

- **The dry run compares contents instead of tracking.** The kernel splits a tracked huge page at its first
  write, which would slow the user's steps for minutes in exactly the jobs that gain nothing.
- **All ranks back off after an abort,** not only the one at fault. Otherwise 512 ranks that each fail once
  would cost 512 uploads. Now the number of aborts grows with the logarithm of the number of checkpoints.
- **Tensors are kept alive and NumPy arrays are not.** `zero_grad` frees a quarter of the state at the start of a
  step. A reference to an ndarray would make its `resize` fail.
- **What the page tables cannot see** is copied directly: shared or file-backed pages, and a device that writes
  to pinned memory. See [below](#pinned-pages).
- **A 3 ms pause broke the automatic interval.** Its estimate of C is at least the pause, and noise can pull the
  measured delay down to that bound, which gives an interval of 8 s. Half of the background copy's duration now
  counts as pause. That share is a guess from the table above, not a fit.

## Migrating pages

While the kernel compacts memory, a page's entry is a migration entry, which is not `PAGE_IS_PRESENT`. That counted
as a write. Accepting `PAGE_IS_SWAPPED` is unsafe, because an absent page may have been discarded or evicted.
Repeating the scan after a delay only makes the error rarer. So absent pages are faulted in with
`MADV_POPULATE_READ`, which waits for the migration, and scanned again. The condition for "unchanged" stays the same.

`mbind(MPOL_LOCAL, MPOL_MF_MOVE)` migrates pages on demand. With a thread that calls it, 1,733 of 21,320 first scans
found an unwritten array changed, and none does now.

## Pinned pages

An io_uring `READ_FIXED` into a registered state array gave a torn snapshot that was reported as good. The
first version looked for device mappings after the copy. That was the wrong time, because a ring can be closed
by then, and too little evidence, because a ring needs no mapping.

Pinning a protected page for writing is a write fault, so only pins that exist at the pause can escape. The
check now runs in the pause, after the protection, and any sign of a pin selects the direct copy. Tests with a
real ring and with `O_DIRECT` confirm both halves.

| Evidence of a pin | Verdict |
|---|---|
| `VmPin` and `VmLck` | Used. `io_account_mem` and `ib_umem_get` add to `VmPin`. I expected that to suffice, but for root on Linux 7.3 it stayed 0 with a registered buffer |
| A ring among the descriptors, or among the thread's registered rings | Used, for that case |
| A mapping of a device, a socket or an AIO context | Used |
| `nr_foll_pin_acquired` in `/proc/vmstat` | Not built. It counts the whole machine, the storage node's direct writes included |
| `UFFDIO_MOVE` or `fork`, which treat a pinned page differently | Not built. Exact, but the first takes the pages away from other threads, and the second costs more than the copy |

Two cases remain. A read into the state that is in flight at a step boundary races with the direct copy just as
much, like a thread that writes. And where root's pins are not counted, a ring that has neither a mapping nor a
descriptor and belongs to another thread leaves no evidence. RDMA and VFIO were not tested.

## The direct copy

Pieces of one 400 MB array, relative to one `np.copyto`, medians of 11 alternating runs:

| Pieces | 1 thread | 2 threads | 1 thread, threshold 1 MiB | 2 threads, threshold 1 MiB |
|---|---|---|---|---|
| 2 | 1.17 | 0.92 | 1.01 | 0.69 |
| 8 | 1.19 | 0.94 | 1.01 | 0.69 |
| 100 | 1.27 | 0.95 | 1.09 | 0.70 |

glibc uses non-temporal stores above a threshold that it derives from the cache size: 302 MB here. So the
reference copy gets them and a state of several arrays does not. The code cuts at most once per thread, but
cannot join separate arrays. **The targets are met for one array with one thread, and otherwise only in some
runs** (`earlier-measurements.md` has the ranges: up to 1.63x with one thread, and one run at 1.5x with two).

Lowering the threshold through `GLIBC_TUNABLES` gave 1.03-1.17x with one thread and 0.56-0.92x with two for 8 or
100 arrays in four runs, and nothing for 1,000. 1 MiB is not the default, because it slows the user's own
copies in every step (copy and read 4 MB: 151-168 µs becomes 266-302 µs) to save about 5 ms per checkpoint.
32 MiB leaves such copies alone, but gained nothing end to end; `single-machine.md` has its figures.

The threads take pieces from the two ends of one queue. That was 0 to 2 ms faster than fixed halves, and the
caller finishes alone if the other thread gets no core.

Releasing the GIL for every copy was a mistake. Beside one busy Python thread, as a prefetcher can be, each
release may cost a 5 ms switch interval. With one thread, 100 arrays of 4 MB took 467 ms and 1,000 small arrays
73 ms. Keeping the GIL for short copies gave 99 ms and 16 ms (3 runs each, not alternating). It gains nothing
without a competing thread.

## 10,000 small arrays

Here the Python walk is the cost. My first before-and-after runs said that every change made things slower,
which was the machine. These figures switch off one change at a time, alternately in one process (median of
9, worst in brackets, ms).

| Change | Case | Without | With |
|---|---|---|---|
| Read the data pointer instead of `array.ctypes.data` | Pause, arrays | 102 (110) | 86 (89) |
| Suspend the garbage collector | Pause, arrays | 86 (300) | 86 (89) |
| The same | Pause, module and Adam | 176 (432) | 169 (207) |
| Skip `Module.load_state_dict`, which is quadratic in children, if it has nothing to do | Restore, module and Adam | 1,191 (1,468) | 780 (1,032) |

The 10 MB of data is about 1 ms of copying, so this case is far from the floor. A layout cached between
snapshots was not built: it would still have to read the address, shape, strides and dtype of every array to
be safe, and the walk is over half of the time.

## Aliases

Restoring by key path alone is wrong when the aliases differ. With `{"best": w, "w": w}` and `best` rebound
later, the first key takes the array, and the user's variable `w` then updates `best`. Restoring by initial
identity alone is wrong too: after `w = w - g; state["w"] = w` the variable `w` would keep its initial values.
So key paths decide, and the initial identity (`Origins`) only breaks ties.

One case cannot be decided: a constant that is the initial value of a rebound key looks exactly like that `w`.
The interface promises a restore in place, so the constant is overwritten, and the docs say to copy it. A slice
such as `points[:k]` can be told apart and is left alone.

`load_state_dict` may clear its object before it reads its argument, so it gets copies. That can break or create
an alias with another key, so a second pass checks for one and repairs it. The check costs about 130 ms of the
780 ms above.

The parser was fuzzed with 193,000 mutated structures that carry valid checksums: no crash, no exception other
than Stepmark's own, and a peak of 286 MB with torch imported. The test suite runs 600 of them.
