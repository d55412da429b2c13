# A replaced rack that had every coordinator created a second job

**Found by** the history tester, a model. The rack restarted with empty disks and `--from-archive` while its uplink was down. Neither job then committed
or failed.

**Cause.** Any `--storage-nodes` empty nodes could create a job. The check for an earlier job needed that job's leader, and ignored the archive's origin.

**Fix.** Empty nodes in one failure domain neither create a job nor report one lost. They could not commit a checkpoint anyway, so after the loss of one
domain the rack now rejoins. If several domains have created a job, it fails once a majority of the earlier job's voters reports. At first, voters that had just
started counted only until the new job's first commit. The voters tester, a model, showed that a job from step 0 then hid three intact disks of five, so
they now always count. A majority of stale directories therefore fails a new job too, with the advice to empty them.

**Test.** `test_replaced_rack_with_every_coordinator_waits_for_the_other_racks` in `tests/simulation/test_creation_scenarios.py`, and
`tests/unit/coordinator/test_other_jobs.py`. The script holds.

**Cost.** A new job in one failure domain waits, where it ran steps that it could not save.

**Not covered.** Two replaced racks with every coordinator and three storage nodes look like a first start while they are cut off. An operator must then
empty their directories. `--create-deadline` prevents it, and [nothing else can](../stale-coordinators.md#two-jobs-cannot-be-prevented).
