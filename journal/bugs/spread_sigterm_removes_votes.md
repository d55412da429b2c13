# SIGTERM to all five machines within 3 s left three voters

- **Found by** the tester of the evacuation's later fixes, a model. It is a regression that no release had.
- **Symptom.** The two machines with agents got the signal first. The job stopped with only the other three as voters, so the loss of two of
  those left no quorum.
- **Cause.** A notice that stops the job moved the votes after two heartbeats, so that the remaining machines could restart it. Release
  0.5.0 gave them back later, which the redesign forbids.
- **Fix.** If no voter is lost, and the other machines have a majority and every object, the votes move only after three failure timeouts.
  Giving them back once all machines have a notice was tried first, and failed: the first machines had been released by then.
- **Test.** `test_sigterm_that_reaches_the_machines_with_agents_first_removes_no_vote` in `tests/simulation/test_evacuation_scenarios.py`.
  The tester's script holds.
- **Cost.** Such machines exit 15 s later. If they are killed before that, a restart may need `--accept-bare-majority`, as after a loss
  without a notice.
