Status: open

# A deeply nested value fails the job

**Found by** the worker tester, a model, and reproduced in one process. 300 nested tuples raise
`cannot save state: it is nested too deeply`. A key of 5,000 digits raised `ValueError`. Neither gives a wrong result.

**Cause.** The description of the state is recursive. A key path had the key's `repr`, which Python limits to 4,300 digits.

**Fix of the key.** Beyond that limit, the path has its hexadecimal form, at no cost: `tests/unit/state/test_long_keys.py`.

**Why the depth stays.** An iterative description would replace most of `snapshot/graph.py`, and the job can raise the limit.

**Failed attempt.** A decorator raised the limit to 10,000 in `Graph.add_root`, `start_state_digests`, `encode_outline` and `_merge_settings`. A job with 400 levels
then committed checkpoints, but its resume with other arguments failed in another recursive walk, and 1,500 levels failed at the start. A refusal at the first
snapshot is better than that. Raising the limit everywhere would change which deep attributes a stored job saves.

**Test.** `test_deep_value_is_saved` in `tests/unit/state/test_known_issues.py`, which is expected to fail.

**Shared tuples.** [One node for each tuple object](../experiments/state_attempts.py) makes the snapshot linear. It also refuses a resize whose two keys hold one constant tuple, because the
interpreter decides which equal tuples are one object. Sharing only very large tuples is left to try. `test_shared_tuples_are_saved_once` is expected to fail.
