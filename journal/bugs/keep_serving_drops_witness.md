# `--keep-serving` ended the witnesses, so a served job survived no loss

**Found by** the archive tester, a model. Three storage machines and one with `--no-storage` served a finished job. After one was
killed, there was no leader, and its restart could reopen the job.

**Cause.** A witness runs inside its machine's first agent, and the launcher ends the agents with the job.

**Fix.** Such a machine starts the agent without a worker too, and that runs the witness.

**Test.** `test_worker_machine_keeps_its_witness_while_it_serves` fails without it. The script holds.

**Cost.** One idle process on each serving worker machine. A coordinator that restarts while no leader exists still cannot tell a
served job from a resume, and may start a new launch.
