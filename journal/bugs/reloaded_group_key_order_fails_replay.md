# A group that a step had reloaded got its initial key order

**Found by** the tester of the last client fixes, a model. A step called `load_state_dict`, later steps copied a group's items, including
`"params"`, into `state`, and the replay check failed. Release 0.3.0 passes.

**Cause.** [Another fix](param_group_key_order_fails_replay.md) gave that key its initial index, which the snapshot lacked.

**Fix.** A snapshot has the index with [the group's identity](rebound_optimizer_state_alias_lost.md). Earlier snapshots get the initial one.

**Test.** `test_reloaded_group_keeps_its_key_order`.

**Cost.** One byte for each such group.
