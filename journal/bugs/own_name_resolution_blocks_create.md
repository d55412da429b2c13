Status: open

# The first hosts of `--join` do not recognize themselves

**Found by** the tester of assumptions, a model.

**Trigger.** `--join` spells a machine differently from `--host`, such as `host0.test` and `host0`. Its `/etc/hosts` maps its own name to 127.0.1.1,
as Debian's installer does. With `--late`, the names instead resolve only 5 s after the start.

**Symptom.** All machines print only `waiting: no coordinator answers`, still 90 s after every name resolves.

**Cause.** `plan_machine` in `launch/plan.py` computes `join_index` once. `is_same_host` in `transport/name_groups.py` compares the resolver's
answers, and not the machine's interfaces. `resolve_host` turns a temporary error into an empty set, which means "another machine". Without a record,
no other rule starts a coordinator.

**Elsewhere.** By reading: `list_group_members` takes a failed lookup for a single host. 0.4.0 has the same comparison.

**Test.** `tests/known_bugs/assumptions/own_name_resolution_blocks_create.py`, an expected failure. No fix has been tried.
