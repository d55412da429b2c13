# Changed parameter groups gave one group's settings to another's parameters

**Found by** the tester of models, a model. After a new group for the biases, the weights had no weight decay either.

**Cause.** Settings are merged by the index of a group, and its parameters came from the checkpoint.

**Fix.** The refusal of [unfrozen_layer_never_trains](unfrozen_layer_never_trains.md), which compares the groups by index.
With `--allow-change state`, settings still follow the index.

**Test.** `test_other_parameter_groups_are_refused` in `tests/unit/state/test_changed_settings.py`. The script holds.

**Cost.** None.
