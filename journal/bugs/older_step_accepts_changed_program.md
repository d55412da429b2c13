# `--from-step` compared with the newest checkpoint's arguments

**Found by** the archive tester, a model. A milestone from before a change of the arguments resumed only with the new
ones.

**Cause.** That of [rollback_keeps_newer_fingerprints](rollback_keeps_newer_fingerprints.md).

**Fix.** The same: an archive's reader selects the step with `truncate_history`.

**Test.** `tests/simulation/test_launch_requirement_scenarios.py`:
`test_rollback_restores_the_fingerprints_of_its_checkpoint`, and the `archive` case of `test_stored_input_changes.py`.
The script holds.

**Cost.** None beyond that fix's.
