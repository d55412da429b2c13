# `zero_grad()` or `train()` before the first batch failed a recovery

**Found by** the resume tester, a model. A failure after the loop ended the job with `MismatchError`, while 0.3.0 finished. With
accumulated gradients, a recovery inside the loop failed its replay check.

**Cause.** A resume repeats the code between `worker.steps` and the first batch on the restored state.

**Fix.** An unchanged program gets its restored gradients and modes back at the first request for a batch. Ignoring those keys
would let the code after the loop see other values. Gradients that are zeroed in place, or sharded, are still refused by name.

**Test.** `tests/unit/state/test_training_state.py`.

**Cost.** One pass over the state's nodes at a resume.
