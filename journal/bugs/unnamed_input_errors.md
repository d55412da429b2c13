# Five errors of the commands had a traceback, a wrong cause or a wrong exit code

**Found by** the operations tester, a model, as leads.

| Trigger | Before | Now | Test in `tests` |
|---|---|---|---|
| A token that is not UTF-8 | Traceback | Exit 2 | `unit/transport/test_tokens.py` |
| Such an argument or `--dir` | Traceback | Exit 2 | `unit/launch/test_launch_access.py` |
| `node --token-file <(...)` | "0 characters" | Needs a regular file | The same |
| A certificate of another authority | "no coordinator answers" | The TLS error | `unit/reader/test_foreign_authority.py` |
| `rollback` of a served, finished job | Its commands exit 0. | 75 | `cluster/acceptance/test_serving.py` |
