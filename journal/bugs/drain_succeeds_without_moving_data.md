# `drain` exited 0 without moving a silent node's data

**Found by** the history tester, a model. The machine was wiped, and the loss of two others destroyed the checkpoint.

**Cause.** Only live holders counted as busy.

**Fix.** The record has each node's machine, so a drain also waits for the fragments and the vote of a silent node. The
leader marks the drain complete in the record, and the command waits for that alone (`coordinator/drains.py`).

**Test.** `test_drain_waits_for_the_fragments_of_a_silent_storage_node` in `tests/simulation/test_drain_scenarios.py`. The
script holds.

**Cost.** With a silent storage node, the drain waits up to 3 T for the repair to start.
