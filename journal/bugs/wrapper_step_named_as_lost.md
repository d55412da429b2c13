Status: open

# A wrapper's `step` is named as changed after a step's `load_state_dict`

**Found by** the tester of the last client fixes, a model, and reproduced in one process. The resume is refused.

**Cause.** PyTorch replaces the `step` of an optimizer's class with a function that runs the step hooks. For a subclass that skips
`Optimizer.__init__`, it does so at the first `load_state_dict`, so the loop does change the class.

**Why it is open.** The change is real. With a global step hook, one `step` of such a wrapper called the hook once before its `load_state_dict`, and twice after it
(measured). Ignoring the replacement could therefore give a wrong result, and making it before the loop would change the job. It can list the name in `process_local`.

**Test.** `test_step_can_load_a_forwarding_wrapper`, which is expected to fail.

**Attempt.** [Ignoring the replacement](../experiments/state_attempts.py) let a global hook run 9 times instead of 12. Saving it as a setting is left to try, and would need the check of variables to unwrap each optimizer's `step`.
