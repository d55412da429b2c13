# A brief SIGSTOP of a worker counted as a long suspension

**Found by** a second reader of the changes, a model. A worker got SIGSTOP for 1 s, 8 s into a step of 12 s. The job replaced
it and repeated the step. Without the signal, it finished in generation 1. The agent likewise killed a worker without a rank.

**Cause.** Once a sample showed the worker as suspended, the whole time since its last progress counted as the suspension.

**Fix.** The agent also records when it last saw the worker run, and reports `suspended_seconds`. Both timeouts use it.
A worker that made progress until the signal is replaced as early as before.

**Test.** `tests/unit/failures/test_brief_suspension.py`.

**Cost.** A new field in protocol 5. A worker that stays suspended in a long step is replaced later. If no peer waited for it,
the step's earlier work adds to the cost of a rollback, and so to the timeout.
