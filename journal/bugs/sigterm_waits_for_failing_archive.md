# SIGTERM did not end a finished job whose last copy failed late in each upload

**Found by** the tester of stops, a model: the commands still ran 150 s later. It was a regression of
[an earlier fix](sigterm_abandons_last_copy.md), and no release has it.

**Cause.** Each retry made progress and showed as `running`, which reset the launcher's timeout. A new attempt showed as `running`
even without progress, if the store was slow to fail.

**Fix.** Once the job has ended, the launcher adds up the time in `waiting` since SIGTERM. Each failure adds at least one failure
timeout, so about three end the command. After an error the state stays `waiting` until a task progresses, also in a later attempt.
Treating SIGTERM as `stop` in the leader would let one preempted machine end the retries of all.

**Test.** `tests/unit/launch/test_blocked_drain.py`, and `test_last_copy_is_waiting_while_the_store_is_slow_to_fail` in
`tests/simulation/test_archive_scenarios.py`. The script holds: 24 s and two uploads, against 11 s with 0.3.0.

**Cost.** After SIGTERM, a last copy with about three separate errors is abandoned, although its retries might succeed.
