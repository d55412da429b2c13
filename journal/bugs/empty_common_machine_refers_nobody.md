# A restart at new addresses hangs if the common live machine of `--join` is empty

**Found by** the control plane tester, a model.

**Trigger.** Five machines restart at new addresses. The first three hosts of `--join` are away. The fourth entry is live, but its disk has been
replaced.

**Symptom.** Each voter starts its own coordinator, and none learns of another. All print `waiting for a quorum of storage nodes`, still after 60 s.

**Cause.** `Succession.answer_request` in `launch/succession.py` notes a sender's coordinator only if `request.job_id == self.job_id != 0`. An empty
machine has no job id, so its referrals stay empty.

**Elsewhere.** A new machine as the common entry. A `--no-storage` machine with `--from-archive`, whose job id `plan_machine` resets to 0.

**Fix.** A machine without a job refers each searching machine to the coordinators of that machine's job that have asked it. It follows them itself
only if their `--join` begins like its own: it may belong to a new job on a host that the searching job has left.

**Test.** `test_empty_machine_introduces_the_machines_of_a_job_and_joins_only_that_of_its_join`. The script holds.

**Cost.** One more field in `StatusRequest`.
