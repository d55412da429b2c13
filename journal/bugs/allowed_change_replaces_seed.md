Status: open

# Extending a job replaces a seed that it drew into the state

**Found by** a tester of the known client reports, a model. The first epoch used two seeds.

**Cause.** A new initial value that no step has changed is taken for a new setting.

**Attempt.** A drawn seed and `hash(arguments)` give the same observations: a value in the old process, and another
in the new one. No rule on those is right for both. Remembering the keys that differed between two processes of the
unchanged program was considered and not built: it misses a job that has never resumed, and would silently ignore a
later change of a setting that once came from the environment. The resume now prints each key that it replaces,
which is no fix.

**Test.** `test_setting_that_a_changed_program_replaces_is_named` in `tests/unit/state/test_unsaved_values.py`
covers the message. The script still fails.

**Cost.** None.
