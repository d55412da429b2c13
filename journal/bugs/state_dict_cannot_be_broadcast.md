# `worker.broadcast(model.state_dict())` was refused

**Found by** a tester, a model. **Cause.** The encoding knew only the exact type `dict`.

**Fix.** It has `OrderedDict`, with the attributes that hold a module's metadata.

**Test.** `test_state_dict_of_a_module_is_broadcast_with_its_metadata` in `tests/unit/exchange/test_values.py`. **Cost.** None.
