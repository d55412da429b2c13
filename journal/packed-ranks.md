# Packed ranks: an experiment, not in the product

**Problem.** Without a spare, a lost machine makes the job wait, and SIGTERM to one machine stops it.

**Design,** in [`experiments/packed-ranks.patch`](experiments/packed-ranks.patch), for `git apply`:

- Agents report their projected peak memory, and what their host and cgroups have left.
- When agents are missing, the leader's status names extra agents, fastest machine first, and the launchers start them. A machine at
  most doubles its agents, and only if each could reach the peak of the largest rank within 90% of its memory.
- An assignment prefers any spare to an extra agent. Machines that join cause one planned restart for each batch.
- `--no-pack-ranks` turns this off for a machine.

**Measured,** once, with 12 commands on one shared host, 8 ranks of 16 MB, sleeping steps and 20 s of set-up, so it is a control-plane test.
Five commands got SIGTERM, exited 75 within 4.8 s, and lost their disks. The job repeated one step, stalled for 21.5 s, and
finished with the reference's output.

**State.** Its simulator scenarios, unit tests and multi-process test passed, as did the other tests of `node` commands. That was
before manifests left the record and codes became wide. The patch is rebased on both, but has not run since.

**Still to do.**

- Run its random schedules (`PACKING_SEEDS`, and `NOTICE_SEEDS` with packing), which have never run.
- Measure the recovery time against spares and the step time of packed ranks, and test under a real memory limit.
- Document the option, `extra_agents` in the status, and the extra agents' ports, which follow the regular ones and which a firewall must allow.
- A launch that starts with too few machines still waits, because no rank's memory is known yet.
