# A storage node that restarted twice was ignored as replaced, although no copy existed

**Found by** the tester of the voter fixes, a model, on real processes. A node restarted while only a standby heard it, and again while only the leader
did. The leader confirmed the second process and died. Under the standby, `status` showed `ignoring NODE, which a copy of its --dir has replaced` for
good, and one more restart of another node ended all commits. No data was lost, and no release had the bug.

**Cause.** A write stored the process id of every report that had not timed out. The standby's write-back so replaced the id of the live, confirmed
process with that of its ended predecessor.

**Fix.** A write confirms a process, or changes a member's id to it, only if the process has promised the write's generation. No earlier leader can then
confirm a successor on that disk. A member without an id still gets that of its confirmed process: otherwise a clone and its original could both vote.

**Cost.** A restarted node whose promise arrives after the write-back has begun is confirmed one write later.

**Test.** `test_new_leader_does_not_record_an_ended_process_in_place_of_its_successor` in `tests/simulation/test_copied_disk_scenarios.py`.
