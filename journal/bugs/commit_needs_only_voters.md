# A checkpoint counted as saved on 2 of 12 storage nodes

Status: fixed.

**Found by** a model that reviewed the design. In failure domains of 10, 1 and 1 nodes, three vote, and a commit needed two of them.
Promise 1 requires a majority of all storage nodes.

**Fix.** The leader proposes a record only once such a majority has its manifest. [manifest-files.md](../manifest-files.md) has the
design, its costs and what failed. A node that has been unavailable for three failure timeouts leaves the list by a commit.

**Tests.** `tests/simulation/test_manifest_scenarios.py` withholds every write from six of the twelve nodes. In that schedule release 0.4.0
went from step 4 to step 38; now nothing commits. The simulator and the history audit check the majority for every record.
