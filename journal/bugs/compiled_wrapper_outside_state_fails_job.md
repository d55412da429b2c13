# `compiled = torch.compile(model)` fails the job if `state` holds `model`

**Found by** the tester of the library and its input, a model.

**Symptom.** The job failed after its first checkpoint with `no checkpoint holds the value of compiled`.

**Cause.** The digest of the wrapper followed its pickle into the compiler's context, which the first call changes. The compiler also adds an attribute
to each parameter and buffer, so a frozen compiled teacher was named too.

**Fix.** A wrapper counts as the module that it wraps, and that attribute is ignored. Stored digests keep their form.

**Cost.** Such a variable is hashed twice at the start of the loop.

**Test.** `test_compiled_wrapper_outside_the_state_is_named_only_if_its_module_changes` in `tests/unit/state/test_unverified_variables.py`.
