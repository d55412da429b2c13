# More epochs for a finished packed phase were accepted and never run

- **Found by** the tester of the library and its input, a model.
- **Symptom.** The resume exited 0 without reading them.
- **Cause.** A finished phase was compared only by its step count, which a packed dataset does not know.
- **Fix.** The phase's record also has a packed loader's `epochs`. A checkpoint of 0.5.0 lacks it, so that first resume does not compare it.
- **Test.** `test_resize_with_an_appended_phase_and_more_epochs_of_a_finished_one_are_refused` in `tests/cluster/acceptance/test_phases.py`.
- **Cost.** None.
