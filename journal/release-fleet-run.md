# The release's faults at full size

**The question, written before the run.** Since [the last run on 500 machines](time-profile-after-tails.md), evacuations and repairs have changed
for [slow links](repairs-on-slow-links.md), and so has the leader's handling of [notices to all machines](bugs/notices_to_all_overload_leader.md), which committed nothing in that run.
Do the same faults leave the output equal to the model's, and does SIGTERM to all now commit within 30 s? One machine cannot answer that: the
leader's load, the wide code and the starved machines only appear with hundreds.

**A second question,** for seven machines of 4 GiB: does a job whose state has room for only two and a half copies survive faults under a real memory limit?
All earlier tests emulate the limit.

## 500 machines

One **measured** run of `25038f31`: 475 ranks of 400 MB and 24 spares on two-core VMs, and one more for a client. **The full size is 512 ranks, but 500 machines were the most available.**
The planned machine time allowed 7 minutes, so the faults follow each other closely, and a kill of all processes replaces the power loss.

```sh
run_stepmark.py ... --workers 475 --checkpoint-steps 12 --snapshot-seconds 15 --no-trial-restore --allow-change arithmetic --origin-time T \
    --fault kill-worker:55:55 --fault destroy-machine:25:25 --fault notice-all:30:30 --fault notice:75:75:24 --fault destroy-machine:60:60:24 \
    --fault notice:25:25:24 --fault kill-all:65:65 -- --steps 62 --hash-rounds 3800 --near-end
```

**Both answers are yes.** The output, with each rank's final state, equalled the model's, and so did the output of 7 earlier calls. No checkpoint aborted.
`status` failed in 4 of 84 calls, each while no machine ran. The raw data is not in the repository.

| At | Fault | R | Repeated steps | Lowest `redundancy` | | The last run |
|---|---|---|---|---|---|---|
| 58 s | A killed worker | 3.5 s | 5 | 8 | It returned to the checkpoint. | 7.4 and 8.5 s, with a commit of the local snapshots |
| 83 s | A destroyed machine | 5.2 s | 9 | 7 | | 2.3 s |
| 113 s | SIGTERM to all, during a gated upload | 50 s, with 33 s of waiting | 1 | | That upload committed after 6 s, and the last step after 16 s. All 499 commands exited 75 within 22.4 s. | Nothing was committed. |
| 188 s | Notices to 24, as an upload began | 27.3 s, 6.5 of them a pause | 1 | 3 | All 24 commands exited as drained, after 27.9 s. | 15.6 s, and 8 were killed. |
| 248 s | 24 destroyed | 8.5 s | 11 | 3 | | 5.6 s |
| 273 s | Notices to 24, during those repairs | 26.1 s, 7.9 of them a pause | 1 | **-1** | The newest checkpoint had 3 after 7 s. 17 commands were killed after 30 s. All data had 8 again after 51 s. | 31.1 s, 1, and 5 were killed. |
| 341 s | SIGKILL to all | 16.9 s | 9 | 8 | | |

`redundancy` now leaves out signalled machines. **So for up to 19 s, a kill of the second 24 would have lost data:** 48 machines within 25 s are far beyond a parity of 8.
Both notices to 24 first waited for an upload in progress, which left 3 to 4 s of their 30.

| Seconds | |
|---|---|
| **The run** | **412** |
| **The limit:** 62 steps of the mean rank's 1.62 s and an exchange of 0.03 s, 4 s to start, and one upload on bare sockets | **109** |
| The mean rank's work in those steps; waiting for the last rank | 100; 45 |
| The faults, with 37 repeated steps, the checkpoints and the start | 266 |

| Phase | Half | 90% | Last | Ends | Up to the 90% | Why the last were last |
|---|---|---|---|---|---|---|
| Quiet step (50) | 1.60 | 1.68 | 2.27 | 2.35 | Computing 92%, without a core 3%, waiting 5% | A starved machine, with 0.95 s stolen. 22 took turns. |
| Step during a gated upload (11) | 1.64 | 1.75 | 2.81 | 2.91 | Computing 89%, without a core 5%, waiting 6% | The same, with 1.5 s |
| Step during a paced or held upload (9) | 2.68 | 3.18 | 4.49 | 4.57 | Computing 51%, without a core 32%, waiting 17% | The upload competes for a starved machine's cores. |
| Step during repairs (15) | 2.53 | 2.93 | 4.16 | 4.23 | Computing 55%, without a core 30%, waiting 15% | The same |
| Paced commit (3) | 5.8-6.9 | 6.6-7.6 | 9.7-11.0 | 11.1-13.0 | Worker 18-22%, Stepmark 19-21%, network 28-29%, stolen 13%, idle 17-18% | Machines without idle time, with 16 to 23% stolen |
| Paced commit after a loss (2) | 5.3-5.7 | 6.2-8.7 | 10.2-13.7 | 15.5-19.5 | Worker 14-19%, Stepmark 15-20%, network 27-33%, stolen 13-15%, idle 18-25% | The coordinators' machines, and one that also repaired |
| Awaited commit (4) | 3.8-5.5 | 4.4-6.3 | 6.6-7.5 | 7.8-10.3 | Worker 0-16%, Stepmark 20-27%, network 31-36%, stolen 15-16%, idle 13-20% | Busy or starved senders |

The table agrees with the last run's. The steps beside an upload were slower, 4.6 s against 3.8 s, but these were other hosts. C has one sample, 4.7 s, because the faults left no other quiet upload.

## A real memory limit

One **measured** run of `712528db`: 6 ranks of 1,250 MB and a spare, on one-core VMs with 3,685 MiB available and a disk of 8 GiB. The tunnels share that core, so the times say little.

```sh
run_stepmark.py ... --workers 6 --checkpoint-steps 15 --snapshot-seconds 20 --fault kill-worker:100:100 --fault destroy-machine:70:70:2 \
    --fault notice:120:120 --fault kill-agent:100:100 --fault notice-all:80:80 -- --steps 130 --state-mb 1250 --hash-rounds 2000 --near-end
```

The kernel killed no process, and the output equalled the model's. The machines' peaks were 2.8 to 3.3 GB; the manual's rule gives 3.1.
With two machines gone, the job waited instead of packing two ranks into one machine.

- The disks filled during the repairs after the notice. Three repairs failed with that cause, and later ones succeeded.
- An upload took 16 to 60 s. So twice a recovery spent its 20 s on the local snapshots and then rolled back, and each notice expired.
