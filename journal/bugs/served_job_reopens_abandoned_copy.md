Status: open

# A restart of a serving leader repeats an abandoned copy

**Found by** the tester of [an archive fix](waiting_launch_makes_no_archive_copy.md), a model. The job showed `waiting` again, and refused `rollback`
until a second `stop`. Nothing is lost.

**Cause.** A leader with a target and an agent takes its launch for a resume until the other machines' repair agents report, and a resume repeats a failed copy.

**Attempt.** Waiting until the ranks are assigned caused the bug of that fix, in which an archive stays out of date. That is worse.

**Test.** `test_restored_outcome_of_a_served_job_keeps_its_abandoned_copy`, which is expected to fail.
