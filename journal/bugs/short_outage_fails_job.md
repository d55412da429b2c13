# An outage of a few seconds used all attempts and ended the job

**Found by** the tester of known cluster faults, a model. Each step raised `ConnectionRefusedError` for 5 s, and the job failed after 2.8 s.

**Cause.** A recovery had no delay, and its standby had already imported the job.

**Fix.** The attempts at one step now span `--restart-limit` failure timeouts, 15 s by default. The first retry is still immediate.
The delay is a function of the failure log, so a new leader continues it. There is none if the failures stay on one machine, where
the quarantine applies, or if the job has never completed a step, so that a new program's mistake shows at once.

**Test.** `tests/simulation/test_retry_delay_scenarios.py` fails without the delay. The script holds.

**Cost.** A real bug fails the job up to 15 s later; the status names the error meanwhile. A rank that fails twice at one step
recovers up to 15 s later. A longer outage still needs a higher `--restart-limit`.
