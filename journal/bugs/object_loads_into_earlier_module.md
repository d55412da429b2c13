Status: open

# An object's `load_state_dict` overwrites the module that it held initially

**Found by** the tester of the last fixes to the state, a model. An object's `state_dict` methods forward to `self.module`, which is initially a submodule of another key.
A step rebinds the attribute, or replaces the object or that key with a copy. The replay check refuses the resume, as in release 0.5.0. Without that check, the weights are wrong.
If the object precedes the key and a step adds a layer to that submodule, its `load_state_dict` fails.

**Cause.** A restore calls `load_state_dict` before it assigns the object's attributes, and before it changes the submodules of later keys.

**Attempt.** [Assigning such attributes first](../experiments/rebind_held_modules.patch) restored the values after a rebinding. The snapshot still warned, because the submodule
[becomes a root](attached_state_module_cannot_resume.md), and copies stayed wrong, so it was not kept.

**Test.** `test_step_may_rebind_the_module_of_an_object`, which is expected to fail.
