# Two destroyed machines of five lost the job after a third was paused

**Found by** the tester of the known cluster issues, a model. After a pause of 20 s the job had four voters. Two were
destroyed, and the three intact disks were no quorum.

**Cause.** An absent voter always lost its vote, although four voters tolerate one loss, as do five with one absent.

**Fix.** `coordinator/voters.py` ranks candidate sets by the domains that can be lost now, and then by those that could be
lost once absent voters return. The current set wins a tie. That needs the domain of an absent node, so the record has
`node_locations`. A node with a disk error is treated as absent. Comparing counts of nodes was not enough: with racks of 2,
2, 1, 1 and 1 it gave the paused node's vote to a large rack.

**Test.** `test_long_pause_of_other_nodes_does_not_lower_what_the_voters_survive` in
`tests/simulation/test_voter_scenarios.py`. The script is inconclusive in both variants, because the change of voters that it
waits for no longer happens.

**Cost.** With one of five gone for good, a restart needs all four others instead of three of four, until a machine replaces
it. Two of five that are away for 3 T still lose their votes, and `redundancy` is then 1.
