# After a resize, an addition to a gradient that had just been zeroed was dropped

- **Found by** a tester, a model, who read [the previous fix](resize_refuses_unread_gradients.md) and ran it on real processes. No release had it.
- **Symptom.** A loop with `parameter.grad.zero_().add_(gradient)` and its model in `reshard` lost the first update after a resize, and finished with other weights and no error.
- **Cause.** `zero_` gives the parameter a new tensor, but the caller still holds the placeholder, which ignored every addition.
- **Fix.** A placeholder ignores an addition only while the parameter's gradient is still missing. Otherwise it refuses it, like any other use.
- **Left.** Before the placeholders this loop ran correctly, and it is now refused. It must get `.grad` again after `zero_`, or assign it in the function. Forwarding each operation to the new tensor would accept it.
- **Test.** Two cases of `test_use_of_a_missing_gradient_is_refused`.
