# A served job kept a parity of 1 after the signalled machines had returned

**Found by** the tester of the fixes, a model.

**Symptom.** Three of five serving machines were rebooted. All data stayed on the other two, whose loss then destroyed it.

**Cause.** A regression of the [evacuation to two machines](notice_leaves_two_machines.md): the parity rose only in a running job.

**Fix.** After the outcome it rises from 1 too, once no notice is pending. A higher one stays, so that serving rewrites no older job.

A served job also [no longer lowers it](ending_serving_machines_lowers_parity.md), so this applies to one that a notice has stopped.

**Cost.** Serving such a job rewrites its data.

**Tests.** `test_served_job_regains_its_parity_when_the_signalled_machines_return` in `tests/simulation/test_evacuation_scenarios.py`.
