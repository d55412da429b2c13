# After one machine had been away, the job never committed again

**Found by** the tester of the core, a model.

**Symptom.** One of five machines returned after 45 s. On disks with a sixth more room than the manual asks for, every later attempt aborted because a disk was full.

**Cause.** Meanwhile, checkpoints and repairs had used 2+2 instead of 3+2, which takes half as much again on each disk. Such objects have full redundancy, so nothing rewrote them, and only a commit retires one.

**Fix.** Once full disks have aborted three attempts, the plan rewrites the narrow objects with a wider code, a few at a time, and no attempt competes for the space. Retiring the older checkpoint first was rejected: it would give up committed data for a commit that may still fail.

**Cost.** Those rewrites, only in that state. Each needs room for one more fragment on each disk, and for the object on its agent's. Older pins stay narrow.

**Tests.** `test_objects_are_widened_if_no_checkpoint_fits_after_a_node_has_returned` in `tests/simulation/test_repair_scenarios.py`.
