# The first hosts of `--join` do not recognize themselves

**Found by** the tester of assumptions, a model.

**Trigger.** `--join` spells a machine differently from `--host`, such as `host0.test` and `host0`. Its `/etc/hosts` maps its own name to 127.0.1.1,
as Debian's installer does. With `--late`, the names instead resolve only 5 s after the start.

**Symptom.** All machines print only `waiting: no coordinator answers`, still 90 s after every name resolves.

**Cause.** `plan_machine` in `launch/plan.py` computes `join_index` once. `is_same_host` in `transport/name_groups.py` compares the resolver's
answers, and not the machine's interfaces. `resolve_host` turns a temporary error into an empty set, which means "another machine". Without a record,
no other rule starts a coordinator.

**Elsewhere.** By reading: `list_group_members` takes a failed lookup for a single host. 0.4.0 has the same comparison.

**Fix.** An entry also names the machine if it listens on all of the entry's addresses. An entry without an address is looked up again during the
search, and then starts the coordinator. The start does not wait for it, because the name of a machine that is down may never resolve.

**Test.** `tests/unit/transport/test_names.py` and `tests/unit/launch/test_host_names.py`. The script holds, also with `--late`.

**Cost.** None.
