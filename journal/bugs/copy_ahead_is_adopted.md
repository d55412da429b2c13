# A disk from a copy of the job is adopted while too many of the job's own disks are missing

**Found by** the cluster fixer, a model, as the rest of copied_job_disk_destroys_job.md. A second model reproduced it in the simulator. A job with four
voters stops, and a copy of its directories runs on. The job restarts with two of its disks and one of the copy's, and the fourth is late. After 3 T it
adopts the copy's record, and its own disks delete their fragments. The newer checkpoints are readable only with the copy's other disks.

**Failure model.** Outside it: docs/guarantees.md recognizes a copy only if one old image cannot explain the other disks. No leader exists before the
adoption, so `redundancy` is null.

**Why no election can decide it.** Call the disks A, B, C and D, with C ahead and D missing. In another history, B, C and D resumed without A, and B
then returned with its image of the stop. The three disks hold the same bytes in both, and there C has the only record of confirmed commits. The second
model checked this argument, and it holds. It does not show that the job must go on, which leaves two options:

| Option, by reasoning only | Verdict |
|---|---|
| Wait for the missing disk without a deadline | Two lagging voters of five, a crash and one destroyed machine look the same. That job has lost one disk, and would wait for ever. |
| Adopt the record, but keep the older one and its fragments until the newer checkpoint is readable | It would save the data. It needs a second stored record on each node, and a command that returns to it, which is no small fix. |

**Fix.** A third option: wait only if the adoption would resume nothing. A node reports the newest object of the record that it started with. If fewer
holders than that object needs are present and have heard of its generation, the nodes that are ahead stay excluded. In the second history that
checkpoint is unreadable too, so the job would have waited anyway. Agents that saw a later commit end the wait, as does `--accept-bare-majority`.
An object without holders causes no wait, because an import reads it from the archive.

**Cost.** In the second history, a `rollback` from the unreadable checkpoint first needs a start with `--accept-bare-majority`.

**Second fix.** The argument above holds only for the bytes that 0.4.0 stored. The record names the process of each member, and a copy's
record names processes that ran on the clones. Each node now syncs its process id with its first promise, and a leader records no id
before that. A node that never ran its recorded process is an old image, or its clone has run. The model allows one old image, so two
such nodes prove a copy. The coordinator then ignores every disk that knows the copy's last launch.

| Trap | Rule |
|---|---|
| Ids from before the upgrade, and ids dropped from a bounded list, would accuse a lagging node's own history. | Ids are dropped only at a confirmation, and count only for records after that sequence. |
| A disk that cannot be written runs processes that it never stores. | The leader records only a stored id. |
| An operator who reads the refusal ends the machines one by one, and the last original adopts the copy. | The refusal lasts for the coordinator's life. |
| Two old images of an earlier launch look the same. | They are outside the model. The message says to start them with a new directory once the job runs. Old images of the record's own launch prove no copy. |

**Third fix, since deleted.** Originals that started after the copy's disks had elected a leader each counted as the one old image. A coordinator
kept the adopted record, and ignored them from the second suspect on. That missed a single original, originals that replaced the copy's disks one by
one, and any that joined after the coordinators had restarted.

**Fourth fix.** No lineage can decide these cases. The copy's record really descends from the original's, and the original disk is, byte for byte, an old
image of its clone. So the disk no longer needs the decision.

| Option, by reasoning only | Verdict |
|---|---|
| Refuse each disk that never ran its recorded process | A real old image would need an operator, and three voters would stay without redundancy. |
| Tell a copy from its original by the inode and `ctime` of a file | It misses a cloned volume, and takes a directory after `chown` or a move to another file system for a copy. |
| Back up every disk that has missed a launch | Each machine that is late for a launch would keep its share of the checkpoints for ever. |
| Back up each disk that never ran its recorded process, and then let it catch up | Chosen. |

The coordinator excludes such a disk until it reports the backup, so no write can replace the evidence first. The backup consists of hard links, and the
fragment store no longer recycles a file with a second link. The record also keeps the process ids of nodes without a vote, and of former nodes: otherwise an
original that was 3 T late had none. Two originals at the election still refuse the copy, because that also prevents a resume of the wrong history.

**Cost.** A real old image keeps its old fragments until an operator deletes them, and joins one round trip later. The record grows by 19 bytes for each node
without a vote, and for each of up to 64 former nodes, or as many as it has storage nodes.

**Fifth fix.** If the copy ran without the clone of a disk, the original has run every process that the record names for it. All disks then hold the same bytes as
if that machine had been away while its own job went on. So every such disk now makes a backup too, which the table above had rejected for its space. Two rules bound that:

- Only a disk that has missed a *checkpoint* of a new launch makes one. A first version took any disk that had missed two writes, which is each machine that starts a second after the quorum.
- A disk keeps only its newest backup of this kind, `backup-late-*`. It deletes the previous one once the new one is durable.

**Its cost.** A machine that was that late keeps one more share of the checkpoints and the output, as hard links, until an operator deletes it. A node whose disk cannot take the backup stays ignored, and `status` names it.
An original that joins a copy, and then misses another launch of it, replaces the backup of the original's data. Its log has named that backup before.

**Tests.** In `tests/simulation/test_copied_disk_scenarios.py`: `test_disk_of_a_copy_is_ignored_while_half_of_the_own_disks_are_missing` and those whose names end
in `keep_their_files` or `keeps_its_files`. `test_late_backup_replaces_only_the_previous_late_one` checks the bound. On real processes,
`test_original_disks_that_join_a_copy_can_be_restored_from_their_backups` resumes the original from the backups.
