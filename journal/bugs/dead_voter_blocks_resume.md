# A machine that had died long ago blocked a resume on three of the other four disks

**Found by** the cluster tester, a model, as a regression of the fix in voter_change_loses_quorum.md. The job had stopped in
order and one disk was replaced, but the resume waited for `--accept-bare-majority`.

**Cause.** One of five voters now keeps its vote, and the evidence of a shutdown needed a mark from every voter that was not wiped.

**Fix.** That condition keeps absent voters from forming a second marked majority later, with one old image. They cannot while
they number at most `majority - 2`, so that many may be absent. For three voters nothing changes.

**Second proof**, by another model. Let m be the majority, P the voters that show the mark V, and assume at most one old image.

1. *No commit above V is hidden from P.* The first one has a voter in P, since both are majorities. That voter's marked process acknowledged
   nothing later, and its successors were unconfirmed: a confirmation needs a commit that began after their start, which the mark's promise
   limits to versions above V. So that commit had `n - m + 2` voters, of which two are in P; or a voter in P and every witness, of which
   one must be present now; or it was itself a restart from the mark, which is case 2. One image cannot hide two disks.
2. *Two restarts from one mark share a current disk.* The second has m voters, of which at most `m - 2` were absent in the first. So two were
   present or wiped. All present voters take part in the write-back, and a wiped one that returns is the old image. At least one of the two
   therefore holds the first restart's promise and record. `test_two_restarts_from_one_shutdown_share_a_current_disk` checks each pair for 3 to 7 voters.
3. *Every other later quorum sees the restart's commit.* It has a majority and a witness if one is named, as a commit of confirmed voters does,
   and ../whole-restart.md needs no more of the earlier quorum.

**Test.** `test_orderly_shutdown_allows_a_restart_with_one_of_five_absent_and_one_wiped` in
`tests/simulation/test_restart_scenarios.py`; the test after it checks the bound. The script holds.

**Cost.** None. After a crash, or without the empty replacement, the same restart still needs the flag; four voters did not.
