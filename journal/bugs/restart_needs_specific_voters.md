Status: open

# With racks of different sizes, a restart on 5 of 7 storage nodes waits for an operator

**Found by** the cluster tester, a model, as a cost of the fix in two_domains_hold_quorum.md. Racks of 2, 2, 1, 1 and 1 have five
voters. After a crash, a restart without the two single machines has three of them, and needs `--accept-bare-majority`. No data is
lost. Release 0.3.0 resumed, but lost the job with the two large racks.

**Considered, by reasoning only.** The two nodes without a vote could be witnesses. But a bare majority then needs one of them, so
the loss of the two large racks would end the commits of a running job. The state is that of five plain machines of which two are
missing after a crash, which ../whole-restart.md shows to be undecidable without witnesses.

**Why no fix is possible.** Call the single machines E, F and G. With `redundancy` 2, they must commit after the loss of both large racks.
Compare two histories:

1. All crash at version V, and F and G stay away.
2. The large racks crash at V. E, F and G commit more. F and G stay away, and E returns with its image of V.

The five disks hold the same bytes in both, whichever of them vote or witness. So a rule that resumes in the first loses commits in the second.
