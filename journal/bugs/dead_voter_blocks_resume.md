# A machine that had died long ago blocked a resume on three of the other four disks

**Found by** the cluster tester, a model, as a regression of the fix in voter_change_loses_quorum.md. The job had stopped in
order and one disk was replaced, but the resume waited for `--accept-bare-majority`.

**Cause.** One of five voters now keeps its vote, and the evidence of a shutdown needed a mark from every voter that was not wiped.

**Fix.** That condition keeps absent voters from forming a second marked majority later, with one old image. They cannot while
they number at most `majority - 2`, so that many may be absent. For three voters nothing changes.

**Test.** `test_orderly_shutdown_allows_a_restart_with_one_of_five_absent_and_one_wiped` in
`tests/simulation/test_restart_scenarios.py`; the test after it checks the bound. The script holds.

**Cost.** None. After a crash, or without the empty replacement, the same restart still needs the flag; four voters did not.
