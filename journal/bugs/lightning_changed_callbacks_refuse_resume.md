Status: fixed

# Adding or removing a Lightning callback refuses an allowed resume

**Found by** the tester of the framework adapters, a model.

**Trigger.** A resume with `--allow-change args --allow-change state` does one of these: 1. It adds a `LearningRateMonitor` to a job with two
`ModelCheckpoint`s. 2. It removes `EarlyStopping`, the obvious way to train on after an early stop.

**Symptom.** `UsageError: state key 'callbacks/ModelCheckpoint_2' holds a ModelCheckpoint object, but the initial state has no separate object of that
type there ...; create it before the first step`. The second case names `callbacks/EarlyStopping`. In the first case, the callback is unchanged and is
created before the first step.

**Cause.** `integrations/lightning/job_state.py`, `declare_state`: a repeated class gets the key `Name_<count of all earlier callbacks>`, and
Lightning moves checkpoint callbacks to the end, so any new callback renames it. Callbacks are also nested under `callbacks`, where a removed key is
refused; the Trainer adapter's are top-level keys.

**Elsewhere.** By reading, reordering two callbacks of one class exchanges their states, in both adapters. Lightning uses `state_key`.

**Fix.** From version 6 of the input rules, a callback's number counts only those of its class. In any job, a changed program may lack an object with
`state_dict` under a key of a dict. `--allow-change state` or `state:KEY` discards its saved state, and the error names that option. An object that
another key still holds is refused as before.

**Test.** `test_removed_object_is_discarded_with_consent`, and `test_job_continues_after_a_stop_inside_an_update_with_other_callbacks`. The script
holds.

**Cost.** A new version of the input rules. Callbacks of one class are still matched by their order.
