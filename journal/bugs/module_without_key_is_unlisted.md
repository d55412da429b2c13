Status: fixed for a returned module, open for a forwarded one

# A module that has no key in `state` shares a layer, and cannot resume

**Found by** the last tester of the fixes, a model.

**Symptom.** A step shares or exchanges a layer between another key's module and one that only an object's `state_dict` reaches. The replay check refuses the resume, as in 0.5.0.
With `--allow-change replay`, the weights are wrong. The object either forwards the module's `state_dict`, or returns the module after a step has deleted its own key.

**Cause.** The search for shared layers starts from the modules of `state`. A forwarded module is not among them.
A returned one is listed only if it had no key at the start, since [the search calls no `state_dict`](changed_submodule_blocks_collective.md) otherwise. That fix caused the second case.

**Fix.** The search calls each `state_dict` if a module that one returned initially is no longer found without that. 22 such programs are exact, of which 4 were wrong or refused.

**Failed attempt.** [A patch](../experiments/nested_owners.patch) made those calls also while the module had its own key, so a `state_dict` with a collective blocked despite that bug's only remedy.

**Left.** A forwarded `load_state_dict` fills the layers that the module had initially, and so overwrites one that another key now holds.
That is the [order of the loads](object_loads_into_earlier_module.md), which no list of modules corrects.

**Tests.** `test_step_may_delete_the_key_of_a_module_that_a_state_dict_returns` and `test_returned_module_with_its_own_key_adds_no_call_of_state_dict`.
`test_step_may_exchange_a_layer_of_a_module_behind_a_forwarding_object` is expected to fail.

**Cost.** After such a key is deleted, a `state_dict` with a collective can block, as if the module had never had a key.
