# A newly frozen layer went on training if 0.3.0 had written the checkpoint

**Found by** the tester of models, a model.

**Cause.** Such a checkpoint has no initial flags, so the saved ones were kept without a message.

**Fix.** A changed program whose flag differs from the saved one is refused by name. `--allow-change state` keeps the saved flag.

**Test.** `test_snapshot_without_initial_flags_needs_a_confirmation` in `tests/unit/state/test_changed_settings.py`.
The script is inconclusive, because it requires the resume to succeed.

**Cost.** A job whose steps froze or unfroze a layer needs that option if its code or arguments change with the upgrade.
