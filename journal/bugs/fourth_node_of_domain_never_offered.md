Status: open

# A rank that reaches only the fourth node of a required failure domain commits nothing

**Found by** the tester of the listed leads, a model. With four cut links, nothing committed in 40 s, and `status` named the nodes.

**Cause.** Each retry offers the same candidate and [two alternates](cut_links_block_rack_checkpoints.md) of a domain.

**Why it is open.** Offering all nodes makes each placement as large as the cluster, and costs a timeout for each node of a silent domain. Rotating
them needs a retry count in the cached placements. Neither was tried. No data is lost.

**Test.** `test_upload_uses_the_fourth_node_of_a_domain` is expected to fail.
