# SIGTERM after the job's end moved no data

**Cause.** Only the outcome waited for an evacuation. During the last archive copy no agent got a rewrite, and a serving launcher sent no notice.

**Fix.** The end of the last copy and the exit of a serving launcher wait too. See [notices](../notices.md).

**Test.** `test_notice_after_the_outcome_moves_the_data_and_the_votes`, the three scenarios after it, and `tests/cluster/acceptance/test_notice.py`.

**Cost.** A serving command exits about two heartbeats and one poll later after SIGTERM. Ending more than the tolerance one by one moves the data to the rest.
