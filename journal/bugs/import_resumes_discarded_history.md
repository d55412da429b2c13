# `--from-archive` after a rollback resumed the discarded steps

**Found by** a reader of the code, a model. Until the job's next commit, the archive keeps them, and a new job took the newest without a word.

**Cause.** Nothing told the archive of the rollback.

**Fix.** `rollback` adds a note, which `status --archive` shows and the next copy deletes. The import then needs `--from-step`. The note follows the
commit, because a rollback that fails must leave none. A copy of a local run directory, as for debugging, writes none.

**Test.** `test_import_of_a_discarded_step_needs_from_step`.

**Cost.** If the command cannot reach the store it warns, and if it is killed just after the commit there is no note.
