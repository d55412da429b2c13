# An export of many ranks repeated its retries in an outage

**Found by** the last tester of the operator's tools, a model, with SeaweedFS behind a proxy that closed every connection from the export's first file on.
An export of 12 ranks failed after 199 s, and after 115 s if the outage began once all ranks had started. [The earlier test](export_outlasts_outage.md) had two ranks.

**Cause.** A thread whose rank had failed took the next rank before the main thread cancelled it, and retried for another minute. `archive` uses the same function.

**Fix.** No rank starts after another has failed. The first case now takes 113 s.

**Test.** `test_no_rank_starts_after_another_has_failed`.

**Cost.** None.
