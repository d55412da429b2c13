Status: open

# An extension beside a serving majority exits 0 without a step

**Found by** the author of the fix for [a serving minority](extension_exits_0_beside_serving_machine.md), a model.

**Cause.** While a majority of the voters serve a finished job, each new command gets its outcome.

**Why it is open.** That answer is right for a late machine of the finished launch, and for a serving machine that restarts with its target. The
step count is known only once the job's function runs, and the command and the code may be the same. The final line now says to end the serving
commands first. No data is lost.

**Test.** `test_extension_beside_a_serving_majority_does_not_report_the_old_outcome` is expected to fail.
