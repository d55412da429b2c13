Status: a documented limit

# `skip_steps` does not continue a job with another number of workers

**Found by** a model. A new job with 3 ranks and `skip_steps=20` followed one with 4. It skipped 240 of 960 records, and repeated 240.

**Cause.** Each rank reads its own range of the epoch's order, and the new job knows nothing of the old one. The manual says so.
Only an order that is independent of the number of workers removes the cause.

**Test.** `test_skip_steps_continues_another_job`, whose case with 3 workers is expected to fail.
