# Other names were refused as "another order"

- **Found by** the tester of the state's fixes, a model. It is a regression that no release had.
- **Symptom.** Changing `--tags baseline,small` to `resumed,longer` was refused with a false cause, if a list in the state had two items.
- **Cause.** Only the permutation that sorts the names is stored, since a digest would confirm guessed arguments. It cannot tell a
  reordering from a replacement.
- **Fix.** The message and the manual name both. The refusal stays, because replaced names may give the items other meanings too.
- **Test.** `test_reordered_names_in_settings_need_a_confirmation` in `tests/unit/state/test_consent.py` has the message.
- **Cost.** Such a resume needs `--allow-change state`.
