# With `--failure-domain`, two full disks of nine stopped all checkpoints

**Found by** the storage tester, a model. Every attempt aborted on the same two nodes, although each rack had room.

**Cause.** A placement has one node for each domain, and only the uploading agent knew that this node refused fragments.

**Fix.** A node that fails to store a fragment says so in its reports: for 12 failure timeouts, and on a full disk until the refused
size would fit. Placements leave it out if enough domains remain. Its stored fragments still count, and may still be reused.
More candidates for each domain would have made every directive larger, and would still have had a limit.

**Tests.** `test_fragments_go_to_the_other_nodes_in_the_racks_of_full_disks` in the simulator fails without it.
`test_disk_is_full_until_the_refused_fragment_would_fit` covers the store. The script holds.

**Cost.** The attempt that first meets the full disks may be aborted. A disk gets fragments again a minute after it has room.
