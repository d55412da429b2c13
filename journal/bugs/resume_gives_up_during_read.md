# A resume after `stop` exited 2 during a long read

- **Found by** the manual's editor, a model, by reading.
- **Cause.** The stopped `node` command holds its `--dir` for up to 300 s while a command reads the job. The next one waited only 90 s for it.
- **Fix.** Those 90 s begin once the status shows no reader, or after 300 s.
- **Test.** `test_resume_waits_for_a_launcher_that_has_readers`.
- **Cost.** None.
