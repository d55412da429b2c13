# A resize resets or duplicates the values inside a model

**Found by** the tester of the library and its input, a model (the metric), and an earlier tester of the library, a model (the buffer).

**Symptom.** Both ended with exit code 0. A `torchmetrics` submodule of a DDP model counted 192 of 120 records after a resize from
1 worker to 2. In a module with a function in `reshard`, a buffer with `persistent=False` returned to its initial value, as did
`requires_grad` flags that a step had changed, and the `training` flags.

**Cause.** `cover_models` covered every descendant of a parallel model, although DDP synchronizes only parameters and some buffers.
The comparison of the old ranks passes for one rank, and for equal counts. `remove_values` dropped a module's whole node, although its
function sees only the `state_dict`.

**Fix.** One rule, in `resharding/module_values.py`: an attribute or buffer that no library synchronizes and no function provides is copied
without a declaration only if it equals the new rank's own initial value. Otherwise it is refused by name, before anything is stored.
`replicated_keys` copies it, `process_local` starts it afresh, and a function gets it once the `state_dict` has it. This also refuses
a constant that follows the rank or the worker count, which a resize from one worker used to copy to all ranks.
`resharding/module_flags.py` carries the flags.

A tester of the fix, a model, showed that it refused `weight_norm`, without a name. A weight that one of PyTorch's hooks recomputes is now skipped, and an initial value
that has no digest is named.

**Rejected.** Copying whatever is equal on the old ranks: it cannot tell `self.step += 1` from `self.seen += len(batch)`, and it would
replace the new value of a buffer such as `1 / world_size`. Storing digests of the initial buffers: it shows that no step changed one, but not
whether it differs in the new process because it is random, and must be copied, or because it follows the rank.

**Cost.** A DDP or FSDP2 model whose steps change a numeric attribute needs `replicated_keys` for a resize. Each new rank reads these values twice.

**Not changed.** The gradients of a module in `reshard` [were left for later](resize_drops_gradients.md). The old ranks alone
decide whether a global generator is shared: equal initial states do not show that the new ranks will draw equally many numbers. A function for
the generator decides it.

**Test.** `tests/unit/state/resharding/test_module_values.py`.
