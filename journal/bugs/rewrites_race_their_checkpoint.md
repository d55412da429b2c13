# Rewrites started just before the checkpoint that replaces them

**Found by** a developer, a model, in the simulator.

**Symptom.** After the loss of the leader's machine, the newest state was redundant after 50.5 s. The bound is 49 s.

**Cause.** Rewrites waited for the checkpoint's snapshot for one failure timeout, but it takes up to two steps. Every rank's agent then started a rewrite, which shared the links with the upload.

**Fix.** They also wait for two steps, if a step is no longer than the failure timeout or half of a commit. See [the design](../fragment-repairs.md).

**Cost.** If no snapshot comes, the rewrites start that much later.

**Test.** `test_ranks_start_no_rewrites_just_before_the_checkpoint_that_replaces_them` in `tests/simulation/test_reclaim_scenarios.py`.
