# Three of six serving machines left, and none said that a restart needs its vote

- **Found by** a developer, a model, with the simulator's seed 101,600,183. No release had it.
- **Symptom.** The commands exited without a message. Without their disks, the other three needed `--accept-bare-majority`.
- **Cause.** The five voters were the three remaining machines and two that had exited earlier. The last command had lost its vote, so it had nothing to name.
- **Fix.** If two voters have left already, the machines that are leaving keep their votes in preference to those. Without that condition, a reclaim of many machines kept five voters, and three tests failed.
- **Test.** `test_serving_machine_that_leaves_three_of_six_is_told_that_a_restart_needs_its_vote`.
- **Cost.** None.
