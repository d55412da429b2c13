Status: open in part. A user's edit of such a file during the run is a limit.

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
