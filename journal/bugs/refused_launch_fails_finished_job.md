# A refused launch turned a finished job into a failed one

- **Symptom.** After a command with another `--workers`, `status` said `failed`, also for the archive. A refused command with
  `--allow-change replay` likewise erased a failed replay check, so the next command ran without the option.
- **Cause.** One field held both the job's outcome and the result of the newest launch.
- **Fix.** A launch that is refused before its ranks have restored their states commits the previous outcome again, with its
  error in `Outcome.refusal`. Only its own launchers take that for `failed`. Archives omit it.
- **Rejected.** Writing nothing: the launchers learn their result from the record, also after a failover or without a quorum.
- **Tests.** `test_refused_launch_*` in `tests/simulation/test_launch_acceptance_scenarios.py`.
- **Cost.** After a resume that finds its checkpoint damaged, the stored status is still `stopped`. Its message has the refusal.
