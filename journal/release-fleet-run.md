# The release's faults at full size

**The question, written before the run.** Since [the last run on 500 machines](time-profile-after-tails.md), evacuations and repairs have changed
for [slow links](repairs-on-slow-links.md), and so has the leader's handling of [notices to all machines](bugs/notices_to_all_overload_leader.md), which committed nothing in that run.
Do the same faults leave the output equal to the model's, and does SIGTERM to all now commit within 30 s? One machine cannot answer that: the
leader's load, the wide code and the starved machines only appear with hundreds.

**A second question,** for seven machines of 4 GiB: does a job whose state has room for only two and a half copies survive faults and power losses under a real memory limit?
All earlier tests emulate the limit.

## A real memory limit

One **measured** run of `712528db`: 6 ranks of 1,250 MB and a spare, on one-core VMs with 3,685 MiB available and a disk of 8 GiB. The tunnels share that core, so the times say little.
It had no power loss after all.

```sh
run_stepmark.py ... --workers 6 --checkpoint-steps 15 --snapshot-seconds 20 --fault kill-worker:100:100 --fault destroy-machine:70:70:2 \
    --fault notice:120:120 --fault kill-agent:100:100 --fault notice-all:80:80 -- --steps 130 --state-mb 1250 --hash-rounds 2000 --near-end
```

The kernel killed no process, and the output equalled the model's. The machines' peaks were 2.8 to 3.3 GB; the manual's rule gives 3.1.
With two machines gone, the job waited instead of packing two ranks into one machine.

- The disks filled during the repairs after the notice. Three repairs failed with that cause, and later ones succeeded.
- An upload took 16 to 60 s. So twice a recovery spent its 20 s on the local snapshots and then rolled back, and each notice expired.
