# A storage node that died in every read-back prevented all checkpoints

**Found by** the fleet tester, a model, by reading. It was then reproduced in the simulator only.

**Symptom.** Every attempt was aborted with "a storage node failed after it acknowledged a fragment", although five other nodes were healthy.

**Cause.** A node counted as failing a verification only if it was still live at the end of the round. One that crashed was restarted in time for the next placement.

**Fix.** A process that disappears before it has answered a check counts as one failure. Two in a row make placements avoid the node for ten minutes, as other failures do.

**Test.** `test_storage_node_that_dies_in_every_read_back_is_avoided`.
