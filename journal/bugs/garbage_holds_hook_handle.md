Status: fixed

# A dropped hook handle that garbage still held refused a resume

**Found by** the library tester, a model, with the ordinary program `merge_adapters`. It turns activation checkpointing off and on in each evaluation.
A snapshot warned of changed hooks, and a recovery was refused. The check that causes it came after release 0.5.0.

**Cause.** A hook is restored only if the state holds all live handles of its table. The graphs of earlier snapshots are cyclic garbage,
and kept a handle alive that the job had dropped, until Python's next full collection.

**Fix.** If there are more handles than the state holds, the snapshot collects garbage once and counts again.

**Test.** `test_hook_is_restored_if_only_garbage_holds_its_handle`. `merge_adapters` is exact after 6 faults again.

**Cost.** One full collection in each snapshot of a job that keeps such a handle outside its state.
