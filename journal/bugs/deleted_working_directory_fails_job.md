# A replaced working directory fails the job at a later recovery, without a cause

**Found by** the tester of guards, a model.

**Trigger.** The working directory of `run` is deleted and created again. The job uses only absolute paths. Later, workers are killed.

**Symptom.** Steps continue, so nobody notices. The first recovery that starts a new process fails the job: `agent-1 cannot load the job: worker
process exited with code 1 while importing the job`. The log has a traceback of Stepmark's own import. No committed data is lost. A new `run` from
such a shell gives the same message, and `records` prints only `error: [Errno 2] No such file or directory`.

**Cause.** `data/index/spare_copies.py` calls `os.getcwd()` at import, before `worker/main.py` can report an error. Workers inherit the deleted
directory from their agent.

**Elsewhere.** `Path.cwd()` in `worker/program.py`, `_compute_version_3_code_digest`.

**Fix.** Each new process, and a standby at its assignment, enters the directory that now has the deleted one's path. The code's fingerprint guards
against another checkout. If no such directory exists, the job's or the command's error names it.

**Test.** `tests/unit/launch/test_disk_faults.py`. The script holds.

**Cost.** None.
