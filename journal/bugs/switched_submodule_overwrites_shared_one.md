Status: fixed

# A resume overwrote one task's head with another's

**Found by** the developer of [attached modules](attached_state_module_cannot_resume.md), a model. `state` held `heads` and `model`, and each step ran `model[1] = heads[step % 3]`.
An extension under 0.5.0 exited 0 with two equal heads. A step that unties a shared layer with `copy.deepcopy` had the same fault.

**Cause.** If a module's layout has the same names, a restore loads each submodule into the initial one at its position. That one was also `heads[0]`.

**Fix.** Such a replacement counts as a changed layout if another module of the state holds the earlier or the new submodule. A snapshot that first
meets a replacement reads the state once more, because the new module has then taken the earlier one's origin.

**First attempts.** [Random changes of four modules](../experiments/shared_modules.py) failed in 9 of 120 seeds without the second read, and in 1 of 300 while only the sets of submodules were
compared, instead of their positions. The final version passed that seed and 300 new ones.

**Test.** `test_steps_may_share_modules_between_keys`. The job above now gives the bits of an uninterrupted run, also after a resize.

It [blocked a collective](changed_submodule_blocks_collective.md) in a `state_dict`.

**Cost.** While a module has a shared submodule at a new position, each snapshot walks the state's objects once more, without reading arrays. That [adds 20% to 45%](../state-fixes-test.md) to its description.
Checkpoints that earlier releases took after such a step still restore wrongly, as they lack the layout.
Which of the two modules a key held was never stored, and the saved parameters cannot tell a shared module from one with tied weights.
`test_switched_submodule_is_restored_from_a_snapshot_without_its_layout` is expected to fail.
