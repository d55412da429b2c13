Status: open

# Work under `LOCAL_RANK == 0` runs on only one machine

**Found by** the tester of known issues, a model. Two of three machines read a stale file, and the job exited 0.

**Cause.** `LOCAL_RANK` is the rank, as under `torchrun --standalone`.

**No value is right.** Take three machines with one rank each. A job that refreshes a file on each machine needs 0, 0 and 0.
A job that uses the variable as its seed or share, which 0.3.0 documents, needs 0, 1 and 2, also after a rank has moved. Both
read it with the same line, and `int()` discards any marker on the string, so the use cannot be observed.

**Refusing the read** in a job on several machines would end the wrong result only for the job's own code, not for
Accelerate's `is_local_main_process`. It would refuse most ported scripts, which read the variable to choose a device or
to print once. It was therefore not built.

**Left to try.** Compare, between the ranks, the files that rank 0 has written before the loop and that others only read.
That would cover `worker.rank == 0` too. It needs an audit hook that sees every `open`, and must not refuse a recovery in
which rank 0's new machine has rebuilt a cache with equal content but other bytes.

**Test.** `known_client/local_rank_zero_on_one_machine.py` below `tests/known_bugs`, which is expected to fail.
