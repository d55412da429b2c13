# One directory from a copy of the job deleted the original's data

**Found by** the storage tester, a model. The copy's record won the election, and the four correct nodes deleted their
fragments.

**Cause.** Copies share the job id and node ids, and an election takes the highest version.

**Fix.** `coordinator/copied_disks.py` ignores a node whose history has diverged, by the launchers that wrote its record, or
that is further ahead than the other nodes allow. Ignoring a node is always safe for the quorum rule. The gap alone was not
enough: it closes when the original catches up, and two copies that run to the same step have none. The simulator also showed
that a standby kept the copy's record after the original had reached the same version.

**Test.** `tests/simulation/test_copied_disk_scenarios.py`, and the seeds from 43,000,000. The script holds.

**Cost.** An election in which few nodes are ahead and a member is missing waits 3 T. With three voters, the job waits for
the right directory.

**Not covered.** A copy that is only ahead can look like the one current disk beside lagging nodes and an old image. It is
adopted unless the others are a quorum, or a majority that shut down in order or directly before the copy's launch. So it can
still win while other voters stay missing for 3 T. Refusing would give up the tolerance of one old image. A copy that has
most of the disks is adopted too.

copy_ahead_is_adopted.md has the test. No fix is possible for these. If the original never ran after the copy was taken, the copy's disks are, byte for byte, what the original's would be
had it gone on while the other machines were away. Host names prove nothing, because schedulers move directories. If the original did run, the
histories have diverged, and the disks of the minority are ignored and keep their data.

One avoidable case showed in the simulator: after a crash, the disk of a copy with more than five leaders won, because a report named only the last six.
A node now reports all of them until its first commit (`test_copy_that_was_launched_many_times_is_ignored_after_a_crash`).
