# A paused rank of an abandoned job joined the next job's collectives

**Found by** the tester of the guards, a model. With the same token and ports, `all_reduce` returned the other job's values for 7 steps.

**Cause.** The exchange's hello had a generation, and every job starts at generation 1.

**Fix.** The hello and the address request carry the job id. A listener closes another job's connection at once, and its client retries, because that listener may be the leftover.
`CheckFragment` has the id too, and a node with an unreadable `control` file counts only its own job's quorum. The other messages to storage nodes without an id are routed by a random process id.

**Cost.** None.

**Test.** `test_rank_of_another_job_gets_no_answer` in `tests/unit/exchange/test_failures.py`.
