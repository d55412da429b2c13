# A disk that was full when the job got its quorum ended the `node` command

**Found by** the history tester, a model. The command exited 1 with `No space left on device`, and the job lacked an agent.

**Cause.** The launcher did not catch an error of its write to `created`.

**Fix.** It binds its nodes to the job at once, and repeats the write until it succeeds.

**Test.** `tests/unit/launch/test_job_id_file.py`. The script holds.

**Cost.** None.
