# A resume without its options deleted checkpoints

**Found by** the tester of known issues, a model. The resume deleted all but two checkpoints, kept no milestone, and
left the archive behind without a message.

**Cause.** The options were not stored.

**Fix.** A resume inherits `--keep-checkpoints` and `--milestone-steps` from the record. For a record of 0.3.0, the
count of retained checkpoints stands for the first, and the second is unknown. The archive's URL is not inherited, since
the directory may be a copy: the launcher and `status` say that it gets no copy.

**Test.** `tests/simulation/test_launch_requirement_scenarios.py`:
`test_resume_inherits_the_retention_options_that_it_omits`, `test_status_shows_that_a_resume_omits_the_archive`. The
script holds.

**Cost.** Ending milestones needs `--milestone-steps 0`. With inherited milestones, the launch takes one more election.
