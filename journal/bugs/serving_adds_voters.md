# The documented serving command made worker machines voters

**Found by** the storage tester, a model. Serving a stopped job on all seven machines started storage nodes on the four workers and
admitted them. The resume then waited for those disks for ever.

**Cause.** The leader admitted every new disk, whatever its command was for.

**Fix.** A process reports whether it has a target. Without one, a new storage node or witness counts for nothing, and does not even
get the record, unless it has the name of one of the job's nodes. Without a target, a directory that has only `witness/` runs its
witness instead of a new storage node.

**Tests.** `test_new_disk_without_a_target_gets_no_vote_and_no_fragment` in the simulator, and
`test_worker_machine_serves_with_its_witness`. The script holds.

**Cost.** A machine that is meant to add storage needs the job's target, with `--agents 0`.
