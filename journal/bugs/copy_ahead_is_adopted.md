Status: limit, for one original disk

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

**Third fix.** Originals that started after the copy's disks had elected a leader each counted as the one old image. A coordinator now keeps
the record that was adopted, and compares each node's first report with it. From the second suspect on, they are ignored and named. The first
waits up to 3 T for a second, if voters are still missing. `test_own_disks_that_start_after_the_election_of_a_copy_keep_their_files` shows it.

**Limit.** One original disk beside the copy's equals one old image, which must catch up. Its loss is within the original's tolerance.
Later ones count as old images too if each replaces a copy's disk that has already reported, or if the coordinators have restarted since the election.

**Tests.** In `tests/simulation/test_copied_disk_scenarios.py`: `test_disk_of_a_copy_is_ignored_while_half_of_the_own_disks_are_missing`
and the four after it. The last is the limit's expected failure.
