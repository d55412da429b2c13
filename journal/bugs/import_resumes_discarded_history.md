# `--from-archive` after a rollback resumed the discarded steps

**Found by** a reader of the code, a model. Until the job's next commit, the archive keeps them, and a new job took the newest without a word.

**Cause.** Nothing told the archive of the rollback.

**Fix.** `rollback` adds a note, which `status --archive` shows and the next copy deletes. The import then needs `--from-step`. The note follows the
commit, because a rollback that fails must leave none. A copy of a local run directory, as for debugging, writes none.

**Test.** `test_import_of_a_discarded_step_needs_from_step`.

**Cost.** If the command cannot reach the store it warns, and if it is killed just after the commit there is no note.

## An unreachable store

The command exited 0 with a warning, so a script went on. It now exits 75, like a job whose last copy has failed, and a repeated command writes the note.
It still exits 0 if the job's last copy is final and has no discarded step. Refusing the rollback instead would block it for good once a store is gone.

**Test.** `test_rollback_succeeds_only_once_the_archive_shows_it`.

**Left, with no possible fix.** An import reads only the archive, and no write has reached that. `test_archive_that_was_unreachable_at_a_rollback_shows_it` is the expected failure.
