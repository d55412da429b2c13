# Commands answered from an abandoned cluster's leader

**Found by** the history tester, a model. `status` showed step 10 after step 119.

**Cause.** Replies were ranked by generation across jobs.

**Fix.** A client first chooses the job: the one with its `--join`, then with a quorum, then with most replies. Two
equal candidates are an error. A launcher whose own job has no quorum exits with an error once the other has ended.

**Test.** `tests/unit/reader/test_leader_preference.py`:
`test_job_with_a_quorum_outranks_the_leader_of_an_abandoned_one` and the two after it. The script holds.

**Cost.** While two jobs answer, a request waits for every coordinator, up to 3 s.
