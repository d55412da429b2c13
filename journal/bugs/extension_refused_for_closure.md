# A changed argument in a lambda's closure refused the resume

**Found by** the tester of the client-side fixes, a model. Extending a job failed although its code was unchanged. The fix of
`renumbered_lambdas.md` had caused it.

**Cause.** The only digest covered the closure's constants.

**Fix.** A function is matched by that digest, then by its code alone, and then by its position among closures of the same
code.

**Test.** `test_function_keeps_its_match_if_an_argument_in_its_closure_changes` in `tests/unit/state/test_exact_values.py`.
The tester's script holds.

**Cost.** None.
