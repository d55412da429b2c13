Status: fixed

# A rank with regular slow steps was evicted a second time

- **Found by** a run of CI, in `test_rank_that_is_slow_at_certain_steps_is_evicted_only_once`. It then failed in 1 of 30 runs.
- **Symptom.** After a slow step had been tolerated, the next one was evicted at the original timeout. That costs a recovery, and no data.
- **Cause.** The detector kept the last wait that it saw at the repeated step. If a peer reported its next wait before the slow rank
  reported its progress, that was a few milliseconds. This is from reading, as no log has the reports.
- **Fix.** It keeps the longest wait of that stall.
- **Test.** `test_tolerated_wait_survives_a_late_report_of_the_slow_rank`. The cluster test is unchanged.
