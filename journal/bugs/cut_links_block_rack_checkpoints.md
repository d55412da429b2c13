# With `--failure-domain`, two cut links blocked all checkpoints

**Found by** the history tester, a model. With three domains of two machines, a rank could not reach one machine of
each other domain. Every upload failed with `fewer than 2 storage nodes accept fragments` until the links returned.

**Cause.** A placement offered one node of each domain, and the same one at each retry.

**Fix.** `Placement.alternates` names up to two other nodes of each candidate's domain. The uploader substitutes them
only if too few candidates remain, and still uses one node of each domain.

**Limit.** Further nodes are offered only [after an abort](fourth_node_of_domain_never_offered.md). The simulator does not model
alternates.

**Test.** `tests/unit/parts/test_alternate_holders.py`. The tester's script passes.

**Cost.** A new field in protocol 5. With domains of several machines, a placement names up to three times as many
nodes.
