# An initial container of over 4 GiB failed the job

**Found by** the client tester, a model.

**Symptom.** With a list of 4,200 `bytes` of 1 MiB in `state`, `worker.steps` raised `msgspec.EncodeError`.

**Cause.** The outline of the initial state embeds a packed container as one MessagePack binary, which is limited to 4 GiB.

**Fix.** The initial graph does not pack such a container, so its outline has a digest of each item.

**Test.** `tests/unit/state/test_outline_size.py`, with a lower limit.

**Cost.** Such a container has a node for each item at the start of a worker.
