Status: open

# With a slow link and one machine short of memory, a job never commits

**Found by** the limits tester, a model.

**Trigger.** That of `milestone_wait_blamed_on_link`, with a real limit of 10 Mbit/s: an upload of 64 MB takes a minute, and the next milestone comes
sooner.

**Symptom.** After 10 s the leader reports `all ranks are blocked in the exchange` and starts a generation. That abandons the snapshots (`it would
take 53 s more, and a rollback 3 s`), returns to step 0, and repeats the same. There is no commit in 200 s. Broken links count toward no limit, so the
job never fails either.

**Cause.** `FailureDetector._check_links` (`coordinator/recovery/failures.py`) blames a link when a rank waits in a barrier for a `holding` rank. With
a known peer, its timeout never grows. `CommitTimeout.describe_expiry` then discards each upload.

**Elsewhere.** The output limit uses the same loop.

**Test.** `tests/known_bugs/limits/milestone_wait_livelocks.py`, an expected failure. No fix has been tried.
