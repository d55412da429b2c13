# A launcher that missed a stop said that no checkpoint had been committed

- **Found by** a tester, a model, and reproduced by the last tester.
- **Symptom.** With `--keep-serving`, a launcher without a coordinator was paused from before a `stop` until all others had exited after SIGTERM.
  It said `no checkpoint could be committed after SIGTERM`, although the stop had committed one.
- **Cause.** The message was the default at the end of the wait, also if no leader answered.
- **Fix.** Only a leader's status gives that message. Otherwise the launcher says that the last checkpoint is unknown, since it has nobody left to ask.
  It still exits 75, and says to keep its directory.
- **Test.** `test_launcher_that_reaches_no_leader_denies_no_checkpoint`.
- **Cost.** None.
