# A frozen teacher or an optax schedule counted as changed

**Found by** a tester of the known client reports, a model. Both were reported as lost after a recovery.

**Cause.** At their first call, `transformers` installs hooks and sets a flag, and optax rebinds a closure's 30 to
30.0.

**Fix.** The variable digest omits that hook and flag, as a snapshot does. In the closure of a library's function,
an integral float equals the integer. A baseline after the first step was rejected, because it would miss each real
change in that step.

**Left.** Another library's lazy setup is still named, and must be listed.

**Test.** `test_constant_that_is_read_is_not_named` in `tests/unit/state/test_constants.py`, and
`test_schedule_and_array_that_the_loop_only_reads_are_not_named` in `jax_cases.py`. The script holds.

**Cost.** Not measured; one dict copy for each module.
