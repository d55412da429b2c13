Status: fixed

# Four ways past the guard of the gradients that a resize drops

**Found by** the tester of programs, a model. Each job exited 0 with another result than without the resize.

| Trigger | Cause | Fix |
|---|---|---|
| A step freezes a parameter after `backward`, and the resize falls between two steps that accumulate. | The guard skipped tensors that require no gradient. | It covers each tensor for which the checkpoint has a gradient. |
| The gradients are views of a flat buffer. Release 0.5.0 was exact. | The guard replaced them with separate zeros. | It zeroes and keeps the initial gradient. |
| The optimizer has only a flat parameter, whose gradient they are views of. Release 0.5.0 was exact. | The guard accepted additions to the placeholder of a parameter that no optimizer has. | A view of a restored buffer is kept. Otherwise such an addition to an initial gradient is refused. |
| Code after the loop reads a gradient that no step has cleared. | The placeholders were removed after each step, so it read `None`. | They return after the final checkpoint. |

**Tests.** `test_missing_gradient_of_a_frozen_parameter_is_refused`, `test_gradient_stays_a_view_of_its_flat_buffer`, `test_gradient_of_a_flat_parameter_is_kept_or_refused` and
`test_read_of_a_missing_gradient_after_the_loop_is_refused`. The tester's scripts hold.

**Cost.** Code after the loop that converts such a gradient, as `model.half()` does, must first call `zero_grad`.
