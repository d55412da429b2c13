Status: open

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

**Test.** `tests/known_bugs/frameworks/lightning_changed_callbacks_refuse_resume.py`, an expected failure. No fix has been tried.
