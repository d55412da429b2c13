# A late report made an ended process a voter, and its successor was ignored

**Found by** the simulator, with seed 913,317; it was not run on real processes. A storage node restarts, is confirmed, becomes
silent and loses its vote. A delayed report of its previous process then reaches the leader. When the node returns, it is
ignored as replaced until it restarts or loses its vote again. No data is lost, and no release had the bug.

**Cause.** The record has no process id for a node that is no member. The ended process had promised the current generation, so
the rule of new_voter_stays_ignored.md admitted it, and the joint record stored its id.

**Fix.** A joint record is proposed only once every new member has acknowledged the write that precedes it.

**Test.** `test_late_report_of_an_ended_process_does_not_make_it_a_voter` in `tests/simulation/test_copied_disk_scenarios.py`.

**Cost.** A change of voters waits for its slowest new member: T if that has just died, and 4 T if its disk has just hung.
