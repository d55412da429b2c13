Status: fixed

# A rollback past a lost manifest left no note in the archive

- **Found by** the tester of the operator's tools, a model, by reading. Another model showed it on real processes. No release has it.
- **Symptom.** The manifest of step 8 was lost, and the advised `rollback --step 4` succeeded. The job stopped before its next commit. `--from-archive` then resumed step 8 and exited 0, whereas it is refused after any other rollback.
- **Cause.** That path of the command returned before it wrote the note.
- **Fix.** It writes the note too, unless the job's directories are copies.
- **Test.** `test_advised_rollback_is_noted_only_in_the_archive_of_the_original`.
- **Cost.** The command waits for the store. If that fails, it warns and exits 0. The job is already resuming, so a repetition after exit code 75 could discard new steps.
