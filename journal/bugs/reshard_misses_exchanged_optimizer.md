Status: fixed. 0.5.0 has it, and 12df0140 refused the resize.

# A resize loses the parameters that a step has assigned to an exchanged optimizer

- **Found by** the tester of the final fixes, a model, on real processes.
- **Symptom.** A step exchanges two optimizers between their keys, which are in `reshard`. A later step assigns equally many other parameters to one. A resize from 2 to 3 workers exits 0 with wrong weights.
  Without the assignment the resize is exact, and 12df0140 refused that too.
- **Cause.** Since [a function may replace an optimizer](reshard_refuses_change_restored_on_one_rank.md), `check_parameters` compares the optimizer at a key path with that path's initial one.
  The restore has repeated the exchange, so they differ, which counts as the function's assignment.
- **Fix.** The saved bindings are indexed by origin, like the initial ones. The check looks for a replacement at the key that the optimizer had before the functions ran.
  The resize is refused unless a function assigns the parameters, and a mere exchange stays exact.
- **Rejected.** Undoing the earlier fix would refuse exact resizes that are more common.
- **Cost.** A resize with a rebound optimizer lists the state's objects once more.
- **Test.** `test_other_parameter_of_an_exchanged_optimizer_is_named`.
