# A notice that left too few agents stopped a job that a kill would have left waiting

**Found by** the developers, models, as a known issue.

**Symptom.** The job needed an operator, although replacements joined later.

**Cause.** A notice proceeded only if spares or extra agents could take the ranks at that moment.

**Fix.** The job commits, moves the data and waits. It stops only if no machine with an agent remains, because SIGTERM to all workers is also how a job is ended. See [the design](../repair-plan.md).

**Cost.** The other machines stay allocated while it waits.

**Tests.** `test_job_waits_for_machines_after_a_notice_that_leaves_too_little_memory` in `tests/simulation/test_packing_scenarios.py`, and `test_job_stops_or_waits_once_the_other_machines_can_resume_it` in `tests/simulation/test_notice_scenarios.py`.
