Status: fixed for an attribute that a step rebinds to a module with the same keys, open otherwise

# An object's `load_state_dict` overwrites the module that it held initially

**Found by** the tester of the last fixes to the state, a model. An object's `state_dict` methods forward to `self.module`, which is initially a submodule of another key.
A step rebinds the attribute, or replaces the object or that key with a copy. The replay check refuses the resume, as in release 0.5.0. Without that check, the weights are wrong.
If the object precedes the key and a step adds a layer to that submodule, its `load_state_dict` fails.

**Cause.** A restore calls `load_state_dict` before it assigns the object's attributes, and before it changes the submodules of later keys.

**Failed attempt.** [Assigning such attributes first](../experiments/rebind_held_modules.patch) restored the values after a rebinding. The snapshot still warned, because the submodule
[becomes a root](attached_state_module_cannot_resume.md), and copies stayed wrong, so it was not kept.

**Fix.** If the snapshot binds such an attribute to another object, the restore undoes what that object's `load_state_dict` writes to the earlier module's restored tensors.
The attribute's own table then restores the new module. Copying the regions again from the snapshot gave the same results, but could give a tensor new memory and separate it from its views.

Of 48 programs that rebind, copy or exchange modules, 28 were wrong, and all are exact. Of 48 with an optimizer and other kinds of object, 26 were wrong, and 10 still are. None became worse.

**Left.** The weights are still wrong without the replay check if the object holds the module in a container, or loads it with `assign=True`.
They can also be wrong after a step has replaced the key with a copy. That is one of the 2 [programs with shared submodules](../experiments/shared_module_programs.py) that still fail, out of 4.
The load still fails if the new module has other keys, or if the object precedes the key and a step extends the module.
After a rebinding to another key's submodule, the snapshot warns although the resume is exact.

**Tests.** `test_step_may_rebind_the_module_of_an_object`. `test_step_may_rebind_an_object_to_a_module_with_other_keys` is expected to fail.

**Cost.** Such a restore briefly holds a copy of the earlier module's tensors.
