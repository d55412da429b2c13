Status: open if the newest checkpoint of the copy looks readable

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

**Open.** The copy is still adopted if its checkpoint is of a generation that the job's own disks know, or if enough of the copy's disks are present
to read it. Then a job whose disks merely lag can resume, and must.

**Test.** In `tests/simulation/test_copied_disk_scenarios.py`, `test_disk_of_a_copy_is_ignored_while_half_of_the_own_disks_are_missing` fails without
the fix. The test after it is an expected failure. Neither was run on real processes. There, restarts with 1 of 4, 2 of 5 and 3 of 6 lagging disks did not wait for this rule.
