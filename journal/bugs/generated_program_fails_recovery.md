Status: closed, except for a file that is edited after the worker's start and before its first run

# A job that generated and ran a Python file failed after a recovery

- **Found by** the tester of the input fixes, a model.
- **Symptom.** `has changed while the job was running`, when a step wrote the next version.
- **Cause.** A new process took its predecessor's file for the job's code.
- **Fix.** The import record marks the file as generated when it first changes, and snapshots keep that mark.
- **Test.** `test_program_that_a_step_has_rewritten_stays_uncompared_in_later_processes` in
  `tests/unit/worker/test_program.py`. The script holds.
- **Cost.** A user's edit during the run is accepted, as in 0.3.0. A recovery is still refused if the job's first write
  of an older file follows the newest checkpoint.
- **Limit.** An edit and a step's write look the same. `test_edit_of_another_programs_file_during_the_run_is_refused` is expected to fail.

## After 0.5.0

The other program now logs the file's CRC and ctime when it runs it. Only a file that is newer than the worker at its first run counts as
generated. Running any other file again with another content fails the job, whoever changed it. The remedy is to generate it outside the
target's directory. Comparing every file was rejected, because the manual supports generated programs.

**Tests.** `test_edit_of_another_programs_file_during_the_run_is_refused` and
`test_program_outside_the_directory_of_the_target_may_be_rewritten`. **Cost.** A job that runs an older file, rewrites it and runs it again
is refused.

That refusal also ended the jobs that the manual of 0.5.0 supports. A file that the worker's own process has rewritten now counts as generated
again, by [fanotify](rewritten_dataset_omits_new_shards.md). `test_older_program_that_the_worker_rewrites_may_run_again` shows it. The refusal
remains if a child or another rank writes the file, or without fanotify. It also remains in a subdirectory, if the step that first runs the file rewrites it.

**Why an edit before the first run stays open.** A child of the job may have generated the file, and the kernel tells only this process from all
others. Comparing such a file would refuse each recovery of a job whose child generates it.

**Why a rewrite by a child or another rank stays refused.** It looks like a user's edit. Release 0.5.0 accepted both, so a recovery ran earlier steps with the
edited file, and exited 0 unless the replay check saw a difference. The upgrade step is to generate the file outside the target's directory.
