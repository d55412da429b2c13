Status: open. 0.5.0 has it too, and 12df0140 refused the resize.

# A resize loses the parameters that a step has assigned to an exchanged optimizer

- **Found by** the tester of the final fixes, a model, on real processes.
- **Symptom.** A step exchanges two optimizers between their keys, which are in `reshard`. A later step assigns equally many other parameters to one. A resize from 2 to 3 workers exits 0 with wrong weights.
  Without the assignment the resize is exact, and 12df0140 refused that too.
- **Cause.** Since [a function may replace an optimizer](reshard_refuses_change_restored_on_one_rank.md), `check_parameters` compares the optimizer at a key path with that path's initial one.
  The restore has repeated the exchange, so they differ, which counts as the function's assignment.
- **Considered, not tried.** Undoing that fix, or comparing with the optimizer before the functions, would refuse exact resizes that are more common.
  A complete fix must index the results of `describe_rebindings` by origin only. It now mixes origins and key paths, which differ after an exchange.
- **Test.** `test_other_parameter_of_an_exchanged_optimizer_is_named` is expected to fail.
