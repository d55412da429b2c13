Status: open

# A rollback on a debugging copy marks the original's archive

**Found by** the tester of the operator tools' fixes, a model.

**Trigger.** A job finishes with `--archive A`. Copy its directory; roll the copy back, run it with `--stop-at-step` and without `--archive`, and roll
it back again.

**Symptom.** The second rollback writes `rollback.*` into A. `status --archive A` then says "the job was rolled back to step 40 after its last copy",
and `--from-archive A` exits 2. The original was never rolled back. It has finished, so no copy deletes the note. The advised `--from-step` is refused
with `--archive A`, and that refusal advises to omit `--from-step`, so A cannot be continued until somebody deletes the undocumented file.

**Cause.** `cli/operate.py:roll_back` asks `is_original_directory`, but the first rollback's own launch writes the copy's inode to `launch.json`. So
two rollbacks in a row, or `pin` and a rollback, are enough. With `--join` or a machine's `--dir`, `is_copy` is always false. The journal names the
case of a launched copy as a cost; the manual does not.

**Test.** `tests/known_bugs/operations/copy_rollback_marks_original_archive.py`, an expected failure. No fix has been tried.
