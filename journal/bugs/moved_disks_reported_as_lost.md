# Late machines counted as lost data when directories had changed hosts

**Found by** the storage tester, a model. Eight directories returned on other hosts, three of them late, and the job failed with
`damaged beyond repair`.

**Cause.** Whichever node had an absent holder's name answered for it. That is right for a wiped disk, and wrong for one that moved.

**Fix.** `quorum/identities.py` decides this in one place. Once any known node appears under another name, names identify no
absent disk. The next record keeps that fact by storing the absent nodes' names as `formerly NAME`, because the record then has
the new names of the live nodes and no longer shows the move.

"A known node never answers for another" was not enough: the successor of a wiped disk is known too, a second after it joins.

**Test.** `test_late_disks_are_not_lost_when_the_others_have_changed_hosts` in the simulator fails without the rule. The script holds.

**Cost.** If disks are wiped while others move, their data shows as unavailable, not as lost.
