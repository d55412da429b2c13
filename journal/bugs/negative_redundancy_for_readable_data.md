# `redundancy` was negative although all data was readable

**Found by** a tester, a model, and reproduced in the simulator. While the disks failed only writes, `redundancy` was negative,
which `status` prints as `some data is unreadable`.

**Cause.** One set of nodes served both to plan repairs and to tell what can be read. It left out every node with a disk error.
It also included unconfirmed nodes, which have not yet reported their missing fragments, so `redundancy` could be too high.

**Fix.** The reported value counts the fragments of confirmed, healthy nodes. If those are too few, it is 0 as long as the nodes
that can read their disks hold enough. Storage reports have `can_read_disk` for that.

**Tests.** `test_redundancy_is_negative_only_if_disks_cannot_be_read` and
`test_redundancy_does_not_count_the_fragments_of_an_unconfirmed_node` in `tests/simulation`.

**Cost.** One more field in each storage report. Ranks help with repairs at a redundancy of 0, which now includes these cases.
