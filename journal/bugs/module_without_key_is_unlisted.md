Status: open

# A module that has no key in `state` shares a layer, and cannot resume

**Found by** the last tester of the fixes, a model.

**Symptom.** A step shares or exchanges a layer between another key's module and one that only an object's `state_dict` reaches. The replay check refuses the resume, as in 0.5.0.
With `--allow-change replay`, the weights are wrong. The object either forwards the module's `state_dict`, or returns the module after a step has deleted its own key.

**Cause.** The search for shared layers starts from the modules of `state`. A forwarded module is not among them.
A returned one is listed only if it had no key at the start, since [the search calls no `state_dict`](changed_submodule_blocks_collective.md) otherwise. That fix caused the second case.

**Attempt.** [A patch](../experiments/nested_owners.patch) lists the returned module, and all 22 programs were exact with it. But a `state_dict` with a collective then blocks also if that module has
its own key, which is that bug's only remedy. No fix was tried for the forwarded module.

**Tests,** expected to fail: `test_step_may_delete_the_key_of_a_module_that_a_state_dict_returns` and `test_step_may_exchange_a_layer_of_a_module_behind_a_forwarding_object`.
