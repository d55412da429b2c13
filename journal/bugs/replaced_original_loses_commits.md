# A node that a clone of its directory had replaced formed a second quorum

**Found by** the cluster fixer, a model, by reasoning. A second model reproduced it in the simulator; it was not run on real processes. Of the
voters A, B and C, A is cut off, and a snapshot of its directory starts on another host as A'. Once A' is confirmed, A' and B commit without C.
A, C and a standby then elect a leader that lacks those commits.

**Failure model.** It was within it: one disk "returns after it was replaced", and no other was old or lost.

**Cause.** A process stays confirmed for life, which assumed that no other process votes under its node id meanwhile.

**Fix.** A process under a new name is confirmed only by a commit whose record has that name. That commit is of a larger quorum, so every later
quorum has a node other than A that holds it. A coordinator ignores a confirmed process whose node id has another name in a newer record.
A write-back cannot change names, so it no longer confirms a moved disk, and the evidence of an orderly shutdown lasts for one more write.

**Test.** In `tests/simulation/test_copied_disk_scenarios.py`: `test_original_that_a_clone_has_replaced_forms_no_second_quorum` and the three
tests after it. Without the fix, the checker reports a lost commit.

**Cost.** Moved disks are confirmed one write later. If the leader dies during that write, a bare majority on new hosts needs `--accept-bare-majority`.
An original whose clone is gone again stays ignored until its process restarts.

**A clone with the same name.** The first fix left this open, because such a clone looks like a restart. The record now also holds each member's
process id, and a confirmed process is ignored once a record that is at least as new as its own has another. A write-back sets these ids too, so a
restart is confirmed no later than before: every later record descends from a write-back that has committed. The `True` case of the first test shows it.

A late report of an ended process could have put its id into the record, and so excluded its live successor. A confirmed process is therefore
preferred to another with its name until its connection closes or times out. That costs up to T for a machine that restarts within T without closing
its connections. The ids cost about 18 bytes for each member.

The ids caused the bugs in restarted_node_stays_ignored.md, new_voter_stays_ignored.md and rebooted_machine_called_copy.md.
