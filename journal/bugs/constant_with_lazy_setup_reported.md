# A frozen teacher or an optax schedule counted as changed

**Found by** a tester of the known client reports, a model. Both were reported as lost after a recovery.

**Cause.** At their first call, `transformers` installs hooks and sets a flag, and optax rebinds a closure's 30 to
30.0.

**Fix.** The variable digest omits that hook and flag, as a snapshot does. In the closure of a library's function,
an integral float equals the integer. A baseline after the first step was rejected, because it would miss each real
change in that step.

**Refusal.** Another library's lazy setup is still named, as in a `Categorical`. Such a job ran on until its first failure, and then could not resume. It now fails
at its [first affected checkpoint](../early-refusals.md), with the line that lists the constant. No exemption was added.

**Test.** `test_constant_that_is_read_is_not_named` in `tests/unit/state/test_constants.py`, `jax_cases.py`, and
`test_constant_that_seems_changed_resumes_once_listed` in `test_named_state.py`.

**Cost.** Not measured.
