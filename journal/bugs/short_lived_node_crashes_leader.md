# A new storage node that exited during a staged write crashed the leader

- **Found by** the tester of the control plane, a model.
- **Symptom.** The leader exited with a `KeyError`, and the ranks rolled back.
- **Cause.** The write was released with the last tick's storage nodes, one of which was neither live nor named in a record.
- **Fix.** Such a node is left out. It was counted as a node without the manifests, so they are durable without it too.
- **Test.** `test_new_node_may_exit_in_the_tick_in_which_a_staged_manifest_becomes_durable`.
- **Cost.** None.
