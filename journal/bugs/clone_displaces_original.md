Status: open if a second disk is lost before the repair, and the job needs both the clone and the original.

# An ignored clone took the place of its original during a restart

**Found by** the history tester, a model, on real processes. A storage directory was copied, and the copy later started under another node name, where
it was ignored. When the original's storage process restarted, the clone took the node id. It lacked the newest fragments, so one more lost disk made
the newest checkpoint unreadable, and `status` called the original a copy.

**Cause.** A process counted as a duplicate only while another with its node id was live. The next write then stored the clone's name, which wins.

**Fix.** A coordinator remembers the last report of a removed node for 3 T, the time for which that node keeps its vote. Meanwhile it ignores a process
under another name whose record is older than that report. A disk that has moved is not older, so it joins as early as before.

**Test.** `test_older_clone_stays_ignored_while_its_original_restarts` in `tests/simulation/test_copied_disk_scenarios.py`. The two tests after it show
that a replacement and a move need no operator.

**Cost.** An older image under a new name replaces a lost machine after 3 T, not T.

**Limit.** The clone still takes the node id if the original stays away for 3 T, or if a coordinator that has never heard the original commits first,
as after a restart of all machines. Both look like a machine that was replaced by an old image. The job repairs the missing fragments, as for a lost disk.

If another disk had lost its fragments by then, the job failed with `damaged beyond repair`, although the original had enough.

**Attempt.** `journal/experiments/displaced_original.py` sends the node's reads to the original, and lets that answer without a confirmation. Both of its scenarios still failed.
The leader's check of the output asks the process that votes, and found it damaged. And once the clone had stored a checkpoint, the original hid that one instead.
A fix needs two addresses for one holder, chosen for each fragment, in reads, confirmations and the leader's count of missing fragments.

**Second fix.** A restart without the clone had always worked, so the leader now does the same. Before it fails a launch for lost fragments, it ignores the disk in use, admits the duplicate as an old image, and starts a generation.
It tries each process once, and the ignored disk deletes nothing. The first version waited for the clone's report of missing fragments, and lost that race in one of two runs on real processes. The second follows the error itself, and resumed in all four runs whose setup had lost the fragments.

**Its tests.** `test_displaced_original_supplies_the_fragments_that_its_clone_lacks` and the three after it. The fourth, which needs fragments of both disks, is the expected failure.

**Its cost.** A hopeless launch with a duplicate fails one generation later, and the record may then name the duplicate.

**A late original,** found by a tester, a model, on real processes. A hopeless launch gave the node id to a stale clone. The fragments were put back, and all four machines restarted.
One of ten such restarts failed with `damaged beyond repair`, 50 ms into its generation and without trying the original, which had the fragment and kept it. Probably the original had not reported yet, because the trial waits for no disk.

**Third fix.** During its first failure timeout, a coordinator postpones a failure for lost fragments, and tries any duplicate that reports meanwhile. It starts no rank and no repair then.
The first version let running repairs finish, and their objects, which only the clone had, made the original useless. The test is `test_restart_waits_for_a_displaced_original_that_starts_after_the_first_error`.
A hopeless launch fails up to 5 s later. Nothing records that a displaced disk exists, so a longer wait would delay every such failure.

**Fourth fix.** The record now keeps the earlier name of a renamed storage node, until that node reports that it lacks no fragment. While such a name is absent, the wait lasts 600 s, and `status` names it.
A first version recorded the name only if the disk had made a backup. But an image of a running node knows the recorded process, and makes none.
The tests are `test_restart_names_and_awaits_a_displaced_original_that_is_a_minute_late` and the three after it.

**Its cost.** The record has one more field. A hopeless launch fails up to 600 s later if a node that lacks fragments has changed its name. The wait has a limit because the original may be gone, and nothing commits during it.
A later original is tried by the next launch, and loses no fragment.

**The clone ends first.** The voters' tester, a model, ended the clone during that wait and then started the original, on real processes. The job failed with `damaged beyond repair`.
The original counted as present although no disk in use could be exchanged for it, and the postponed error outlasted its return. A disk is now awaited until it is in use or can be exchanged,
and a new generation then reads the fragments again. The job resumed when the original started 1 s and 12 s after the clone's end. The test is `test_awaited_original_is_used_if_its_clone_has_ended_first`.
The cost is that a hopeless launch also waits while such a disk is ignored.
