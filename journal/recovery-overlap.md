# The restore during a recovery's commit

## Problem

A killed worker stopped a job of 480 ranks of 400 MB for 15.0 s. The limit is about 5 s, and the target 9 s.
`experiments/time_profile/report_recoveries.py` gives this **measured** timeline from [that run](time-profile.md). Triples are half of the ranks, 90% and the last.
The rows after the assignment come from CPU samples that are 0.5 s apart.

| Seconds after the kill | What ended | What it waited for |
|---|---|---|
| 0.09 | Detection | The worker's exit |
| 0.46 | The election, with its write-back | Three rounds on 500 nodes |
| 0.50 / 0.52 / 0.57 | The standbys have called the job's function, and the uploads have begun | |
| 5.2 / 6.9 / 10.9 | The uploads | |
| 11.8 | The read-back | |
| 12.39 | The commit and the assignment | The manifest and the record |
| 12.46 / 12.50 / 12.60 | The check of the buffers | |
| About 13.3 | The ranks have mapped their states' pages and connected | The slowest rank. The mean one needed 0.16 s of CPU time. |
| 14.95 / 14.97 / 15.01 | The restore | The slowest rank again. The mean one needed 0.7 s of CPU time, 60% of it in the kernel. |

So 3.1 s were outside the commit, and 2.6 s of those followed it. I had expected waits for ticks and a slow first step, and found neither: each decision followed its
cause within 0.1 s, and the first step took 3.5 s, beside 3.6 and 3.0 s for the next two. The processes and their set-up were already hidden.

In the other recoveries of that run, steps began 1.0 to 2.3 s after the last download had ended. The restore of the slowest rank is the same cost there.
