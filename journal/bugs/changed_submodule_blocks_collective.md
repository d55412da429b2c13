Status: fixed, unless a `state_dict` returns a module or an optimizer

# A checkpoint blocked in a `state_dict` with a collective after one rank had replaced a submodule

**Found by** the last tester of the state, a model, from [a lead](../state-fixes-test.md). An object's `state_dict` called `all_reduce`, and rank 0 alone ran
`state["target"] = copy.deepcopy(model)`, or replaced a layer. No later checkpoint committed. Release 0.5.0 finishes the first job, as did main if all ranks made the change.

**Cause.** The [fix of shared submodules](switched_submodule_overwrites_shared_one.md) read the state again on that rank, after a replacement and to list the modules of the state.
Each read called every `state_dict`.

**Fix.** The read after a replacement uses the results of the first one. The list of modules is made without calling any `state_dict`.

**Failed attempt.** That list then lacked a module which only a `state_dict` returns, and 3 of 22 such programs no longer resumed exactly.

**Left.** So the calls remain if a `state_dict` of the initial state returns a module or an optimizer itself. They occur only while a submodule that two modules share has moved.

**Tests.** `test_changed_submodules_add_no_call_of_state_dict`, whose last case is expected to fail, and `test_steps_may_share_a_module_that_only_a_state_dict_returns`.
Three jobs with such a collective were exact after a stop and a kill. **Cost.** None known.
