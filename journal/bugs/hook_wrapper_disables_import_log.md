# An edited module was accepted, because no import was logged

- **Found by** the full CI, before any landing had the bug.
- **Symptom.** A resume ran an edited module of the job, and exited 0.
- **Cause.** 561d150f installed the import hook before the worker had named its import log. The hook cached `/dev/null` as the log's path.
- **Fix.** `Program` registers the wrapper of DDP's hooks after it has set that variable.
- **Test.** `test_edited_module_that_one_rank_imported_in_a_step_is_refused_by_name` and `test_restarted_agent_refuses_a_changed_import`.
