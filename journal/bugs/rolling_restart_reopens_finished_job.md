Status: open

# A rolling restart of a bare serving majority reopens a finished job

**Found by** the author of the fix for [a stopped job](rolling_restart_resumes_stopped_job.md), a model, by reading.
A run with two of three machines has confirmed it: the code after the loop ran again, and no step did. 0.3.0 does that too. Only the wait is new.

**Cause.** A machine that restarts with its target beside a serving minority waits, and forms a new launch once the leader restarts.

**The attempt.** A command with `--keep-serving` that declares no change took `finished` from any leader with a quorum. The run still reopened the
job. An extension through a file also printed `finished` beside a serving minority again, which failed `test_waiting_commands_exit_at_sigterm`.

**Why it is open.** These are the same commands in the same order as [an extension](extension_exits_0_beside_serving_machine.md), and an extension that
exits 0 without a step is worse. An unchanged job has no step left to run.

**Test.** `test_serving_minority_reports_its_outcome_to_restarted_machines[finished]` is expected to fail.
