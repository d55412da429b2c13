# A served job evacuated at `--upload-mb-per-second`

**Found by** the fleet tester, a model.

**Symptom.** At 2 MB/s, three of seven serving machines were reclaimed before their data had moved.

**Cause.** The repair node had its own copy of the agent's handling of directives, which ignored the deadline.

**Fix.** Both call `Transfers.apply_directive` and `create_transfer`. See [the design](../repair-plan.md).

**Cost.** None.

**Tests.** `tests/unit/agent/test_repair_node.py`.
