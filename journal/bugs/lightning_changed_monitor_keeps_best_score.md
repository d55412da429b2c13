# `EarlyStopping` kept its best score after a change of its `monitor`

**Found by** the tester of the framework adapters, a model. After `--allow-change args`, the job stopped at its next validation.

**Cause.** Lightning keys a callback's state by `monitor` and `mode`. The adapter keys it by class.

**Fix.** A checkpoint has both settings of `EarlyStopping` and `ModelCheckpoint`. If they differ, the first step loads the callback's initial state.
A checkpoint of 0.5.0 lacks them.

**Cost.** None.

**Test.** `test_changed_monitor_forgets_the_best_score_of_the_other_metric`.
