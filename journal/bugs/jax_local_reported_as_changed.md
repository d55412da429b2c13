# A local with the initial value of a JAX state was reported as changed

**Found by** a tester of the known client reports, a model, without a script. The job was told to list a variable that it
never changed, if the step donated its buffers or used `jax.example_libraries.optimizers`.

**Cause.** A donated array cannot be read, so its digest changed. An optimizer's tree definition is shared by the initial
value and each later one, so it counted as an alias that a restore would separate.

**Fix.** A JAX array is hashed once, when it is first seen. Arrays and tree definitions are immutable, so they count by their
contents ([constant_shared_with_state_reported](constant_shared_with_state_reported.md)).

**Test.** The last tests of `tests/unit/state/jax_cases.py`, and the program `jax_optax_with_donation`.

**Cost.** None.
