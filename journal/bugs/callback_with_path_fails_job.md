# A remembered file name failed the job at its first evaluation

- **Found by** the tester of the state's fixes, a model. It is a regression that no release had.
- **Symptom.** An early stopper with its own `state_dict` kept the path of its best model, and the job failed by that name.
- **Cause.** [Long text that a `state_dict` omits](attribute_token_is_archived.md) was no longer stored, whatever it was.
- **Fix.** A path or a file name is stored.
- **Test.** The cases with a path in `tests/unit/state/test_unsaved_values.py`.
- **Cost.** A secret that looks like a path is stored, as in 0.5.0.
