# A refused launch left its addresses, failure domain and added nodes

- **Found by** a developer, a model, by comparing run directories before and after each refusal.
- **Symptom.** `launch.json` kept a mistaken `--failure-domain`, `--join` or `--token-file`. After a refused `run` with more `--storage-nodes`, every later launch ran those nodes.
- **Cause.** The launcher writes both before the nodes can refuse it.
- **Fix.** It puts `launch.json` back, and [undoes a local launch](../accepted-launches.md#why-the-ballot-is-written) that has added nodes.
- **Test.** `test_refusal_by_the_nodes_changes_only_the_log`, which now compares every file, and `test_refused_launch_keeps_none_of_the_nodes_that_it_has_added` in `tests/cluster/tools/test_refusals.py`.
- **Cost.** A local launch that adds nodes keeps hard links to the earlier fragments until its first commit.
