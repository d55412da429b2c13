# A wrapper's `load_state_dict` cast the restored state of its optimizer

**Found by** the tester of the last client fixes, a model, as a lead. An optimizer had float32 state for bfloat16 parameters. After a
resume, that state was bfloat16.

**Cause.** PyTorch's `load_state_dict` casts the state, and a restore undid that only right after its own call. A wrapper that came later
in the snapshot loaded the optimizer again.

**Fix.** After the last load, each optimizer with the standard `state_dict` gets its saved entries again.

**Test.** `test_wrapped_optimizer_keeps_the_dtype_of_its_state`.

**Cost.** One more pass over the parameters in a restore.
