# The `--archive` of only the leader's machine got the milestones

**Found by** the tester of the operator's tools, a model. While the agents imported the job, the leader moved five milestones to a URL that the launch
then did not accept.

**Cause.** Until a launch has fixed its options, the leader has those of its own command.

**Fix.** A new URL is recorded only once the launch is [accepted](../accepted-launches.md), which follows the choice of its options.

**Test.** `test_archive_of_only_the_leaders_command_gets_no_copy`.

**Cost.** None.
