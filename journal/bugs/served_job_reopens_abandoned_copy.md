# A restart of a serving leader repeats an abandoned copy

**Found by** the tester of [an archive fix](waiting_launch_makes_no_archive_copy.md), a model. The job showed `waiting` again, and refused `rollback`
until a second `stop`. Nothing is lost.

**Cause.** A leader with a target and an agent takes its launch for a resume until the other machines' repair agents report, and a resume repeats a failed copy.

**Fix.** The record keeps `final_error` while the copy is repeated. If the serving machines restore the outcome, the copy is abandoned again.
Not repeating it until the ranks are assigned had caused the bug of that earlier fix.

**Tests.** `test_restored_outcome_of_a_served_job_keeps_its_abandoned_copy`, and
`test_launch_that_stops_while_it_repeats_an_abandoned_copy_makes_its_own_last_copy` as a guard.

**Cost.** None.
