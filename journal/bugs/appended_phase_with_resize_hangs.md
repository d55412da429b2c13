# Appending a phase together with a resize hung

- **Found by** the tester of the library and its input, a model.
- **Symptom.** The resize committed, and the job then stayed `running`.
- **Cause.** The refusal of a resize with phases read only the saved fingerprint. The second phase waited for another resharding.
- **Fix.** It also considers the running program's `last_phase`.
- **Test.** `test_resize_with_an_appended_phase_and_more_epochs_of_a_finished_one_are_refused` in `tests/cluster/acceptance/test_phases.py`.
- **Cost.** None.
