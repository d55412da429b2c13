# A constant counted as changed once the state shared a part of it

**Found by** a tester of the known client reports, a model. A `ZoneInfo` or a frame's index was reported. So was a
local with the initial value of a JAX state, if the step donated it or used a packed optimizer.

**Cause.** Each object that a step added to the state counted as an alias that a restore would separate. A donated
array cannot be read, so its digest changed.

**Fix.** Immutable values (zones, indexes, hashable pandas values, JAX arrays and tree definitions) count by their
contents. A JAX array is hashed once, when it is first seen.

**Refusal.** A view of a constant's data, such as `points[step]`, is still named, because a restore separates them. Such a job ran on until its first failure, and then could not resume. It now fails
at its [first affected checkpoint](../early-refusals.md), with the line that lists the constant. No exemption was added.

**Test.** `test_constant_that_is_read_is_not_named` in `tests/unit/state/test_constants.py`, `jax_cases.py`, and
`test_constant_that_seems_changed_resumes_once_listed` in `test_named_state.py`.

**Cost.** Not measured.
