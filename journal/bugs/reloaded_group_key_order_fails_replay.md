Status: open

# A group that a step has reloaded gets its initial key order

**Found by** the tester of the last client fixes, a model. A step called `load_state_dict`, later steps copied a group's items, including
`"params"`, into `state`, and the replay check failed. Release 0.3.0 passes.

**Cause.** [Another fix](param_group_key_order_fails_replay.md) gives that key its initial index, which the snapshot lacks.

**Why it is open.** Each of the two orders fails one job, and the other job is the more common. Saving the index was not attempted.

**Test.** `test_reloaded_group_keeps_its_key_order`, which is expected to fail.
