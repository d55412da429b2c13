# A serving command that was signalled just after its start did not wait for the leader

- **Found by** a tester, a model, as a lead.
- **Symptom.** SIGTERM came before the command had seen the job's outcome. It exited 0 at the first final status, and said that its data could not be moved.
- **Cause.** The launcher took a notice that precedes the outcome for one that the outcome has answered. That holds only if the leader has released it.
- **Fix.** A command that serves the job and has not been released waits like one that is signalled later.
- **Test.** `test_serving_command_that_is_signalled_before_the_election_waits_for_its_release`.
- **Cost.** Such a command exits only after its evacuation.
- **Not a bug.** The third of five serving commands exits 75 if [its data is needed](ending_serving_machines_lowers_parity.md). Its line began with `stopped`, and now adds that the job stays finished.
