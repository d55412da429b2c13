# A machine without storage, agents and a coordinator exited 75 after a finished job

**Found by** the control-plane tester, a model, once in a random schedule.

**Symptom.** A machine with `--no-storage --agents 0` that was no first host of `--join` followed the job to its end, printed "this command has run no step", and exited 75.

**Cause.** It ran only a relay, which sends no report. So the outcome did not list its launcher, and the launcher took itself for an extension of the job.

**Fix.** Such a machine runs a repair agent, like a storage machine with `--agents 0`. That reports, so the outcome lists its launcher. It costs one idle process. `status` still omits the machine, because it lists no repair agent.

**Test.** `test_machine_without_storage_and_agents_reports_that_the_job_has_finished`.
