# A recovery before the first commit ran edited code

**Found by** the recovery tester, a model. The job exited 0 with the edited code's output.

**Cause.** Without a checkpoint, each generation took most agents' fingerprints.

**Fix.** The write that fixes the launch's options also fixes `launch_environment`. This also ends a second change
before the first commit of a resume with `--allow-change`. A job without a checkpoint also records its loader's
fingerprint once rank 0 has opened it; steps do not wait for that write.

**Test.** `tests/simulation/test_launch_requirement_scenarios.py`:
`test_recovery_before_the_first_commit_refuses_edited_code`, and
`test_recovery_before_the_first_commit_refuses_another_dataset`. The script holds.

**Cost.** Such a recovery now fails the job, as one after a commit does.
