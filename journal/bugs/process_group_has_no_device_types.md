# `set_model_state_dict(broadcast_from_rank0=True)` and `async_save` failed

**Found by** the client tester, a model. They raised `IndexError` and `AssertionError`, and worked under Gloo.

**Cause.** PyTorch derives `_device_types` from a group's C++ backends, and this group has none.

**Fix.** The group reports the CPU.

**Test.** `test_collectives_behave_like_those_of_gloo[load]` in `tests/cluster/pytorch/test_plain_results.py`. The tester's
script holds.

**Cost.** None.

PyTorch 2.16 reads `_device_types` while it creates the group, and then fails without a C++ backend. So the list is empty until
the group is registered. `scripts/test-platforms` found that.
