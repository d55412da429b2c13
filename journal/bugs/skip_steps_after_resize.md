Status: fixed for `global_batch_size`, refused for `batch_size`

# `skip_steps` did not continue a job with another number of workers

**Found by** a model. A new job with 3 ranks and `skip_steps=20` followed one with 4. It skipped 240 of 960 records, and repeated 240.

**Cause.** With `batch_size`, each rank reads its own range of the epoch's order, and the new job knows nothing of the old one.

**Fix.** The order of `global_batch_size` does not depend on the number of workers. With `batch_size`, a new job must state the old
job's number in `skip_world_size`, and any other than its own is refused. Nothing in the new job could have detected it.

**Cost.** A correct new job with `batch_size` and `skip_steps` needs one more argument. Stored jobs only warn (input rules, version 4).

**Test.** `test_skip_steps_continues_another_job_or_is_refused`.
