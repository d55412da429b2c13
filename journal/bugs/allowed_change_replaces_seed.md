Status: fixed by a refusal

# Extending a job replaces a seed that it drew into the state

**Found by** a tester of the known client reports, a model. The first epoch used two seeds.

**Cause.** A new initial value that no step has changed is taken for a new setting.

**Attempt.** A drawn seed and `hash(arguments)` give the same observations: a value in the old process, and another
in the new one. No rule on those is right for both. Remembering the keys that differed between two processes of the
unchanged program was considered and not built: it misses a job that has never resumed, and would silently ignore a
later change of a setting that once came from the environment. A job that has resumed, as in the trial
restore, is refused anyway, because its saved value differs from that process's initial one.

**Fix, in part in 0.4.0.** The resume prints each key that it replaces. If the key path has `seed` in it, the resume is refused until
the job sets the saved value or `--allow-change state` confirms the new one. A drawn value under another name is still replaced.

A prototype required that confirmation for every key. It refused the drawn value, and failed 24 tests of
`test_changed_settings.py`, such as the documented change of a learning rate, so it was dropped.

**Cost in 0.4.0.** An intended change of a seed in `state` needs one more option.

**Fix.** Every replacement needs `--allow-change state:KEY`, and the pattern for seeds is deleted. See [changed-programs.md](../changed-programs.md).

**Cost.** An intended change of any value in `state` needs that option.

**Test.** `test_drawn_value_is_refused_unless_its_own_key_is_named` and `test_drawn_value_that_is_set_to_the_saved_one_is_kept`.
