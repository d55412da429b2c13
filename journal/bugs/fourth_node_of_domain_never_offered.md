# A rank that reaches only the fourth node of a required failure domain commits nothing

**Found by** the tester of the listed leads, a model. With four cut links, nothing committed in 40 s, and `status` named the nodes.

**Cause.** Each retry offers the same candidate and [two alternates](cut_links_block_rack_checkpoints.md) of a domain.

**Fix.** Each abort since the last commit adds two alternates to each domain. Always offering all nodes was tried too: with 1,024 nodes in three domains,
a placement grew from 359 to 37,852 bytes.

**Cost.** While the links are cut, each checkpoint first needs those aborts. With only the sixth node of a domain reachable and a failure timeout
of 3 s, a checkpoint took 2 s if the others reset connections, and 35 to 65 s if they dropped packets. Many consecutive aborts of any cause enlarge the placements.

**Test.** `test_upload_uses_the_fourth_node_of_a_domain_after_an_abort`. It replaces an expected failure that allowed no retry. The tester's script passes.
