Status: limit. A `for` statement of the job that reads ahead, also through `pairwise` or for a pool, is not detected.

# `list(worker.steps(state, range(n)))` finished the job with the initial state

- **Found by** the tester of the worker, a model.
- **Symptom.** The job exited 0 with `total` 0 instead of 9900.
- **Cause.** An integer cannot record that it was read.
- **Failed attempt.** [A check of effects](../experiments/idle_steps.patch) failed a new job if no step had an effect and `state` changed afterwards. It missed
  a recovery and a second launch, and it [failed correct jobs](search_without_matches_fails.md), so it was removed.
- **Fix.** For the first batch of each process, a trace function waits for the first line of code outside the standard
  library and progress bars (`worker/read_ahead.py`). If the next request comes first, the batch was not applied, and the
  job fails before it commits a step. Unlike `__length_hint__`, this covers `enumerate` and `Executor.map`, and
  accepts Rich's `track`. A `for` statement is not traced: the first version did that, and the event's copy of the locals
  kept the first batch alive, which failed `test_allowed_change_does_not_cover_the_next_launch`.
- **Test.** `tests/unit/worker/test_read_ahead.py`, with the expected failure, and `collect_range` in
  `tests/cluster/acceptance/test_errors.py`. The script holds.
- **Cost.** One traced line in each process that calls `next` itself. A loop with no Python code at all, such as `list(map(c_function, steps))`, is
  refused.

## After 0.5.0

A list, set or dict comprehension whose body calls nothing cannot have applied its batch, and is refused. Refusing every comprehension was
rejected: `[train(batch) for batch in steps]` is exact.

**Test.** `test_steps_that_a_comprehension_collects_are_refused`.

**Comprehensions with a call.** `losses = [train(batch) for batch in steps]` is not exact either: after a resume the list lacks the earlier steps, and no
variable shows it. A new job is refused at its first step if the bytecode uses the result, unless it lists `<comprehension>`. That also covers
`[str(step) for step in steps]`. A comprehension whose result is discarded still runs.

**Tests.** `test_comprehension_whose_result_is_used_is_recognized`, whose cases also ran on Python 3.12, 3.13 and 3.14, and
`test_comprehension_that_keeps_its_results_must_be_listed`, which applies the remedy.

**`reduce`, and inner loops.** The state tester, a model, got 30 instead of 45 with exit 0 from a resumed `functools.reduce(step, steps, 0)`, also on 0.5.0.
The trace of the first step now notices that the call which requested the batch calls the job's code. That is refused like a comprehension, unless a wrapper
such as `map` explains it. From Python 3.12 on, the batches were also missed in a comprehension's second `for` clause, so each enclosing loop is now examined.
The tests are `test_reduction_of_the_steps_must_be_listed` and two more cases of the test above, which ran on 3.14.

**A decorated callback.** The next tester, a model, got 35 instead of 45 with exit 0 when `functools.singledispatch` wrapped the function of `reduce`.
The trace looked only at the direct caller of the job's code. It now skips the frames of the standard library and of progress bars, at no cost.
The test is `test_function_that_requests_batches_and_calls_the_job_is_recognized`.

**A listed wrapper.** `reduce(step, enumerate(steps), 0)` with `enumerate` in `process_local` also gave 35, because any wrapper excused the callback.
The trace now goes on until the requesting frame runs again. `next(map(...))` returns before the next request, and `reduce` or `sum(map(...))` does not.
A call whose result is discarded is accepted. Such a job's first step runs with a trace function. The test is `test_reduction_of_a_listed_wrapper_must_be_listed`.

The last tester, a model, found that this refused `while (step := next(filtered, None)) is not None` if a listed `filter` skipped the first step, also of a resume.
A call of `next` now never counts as a reduction, at no cost. The test is the case `request_filtered_steps`.

**Pools.** `Pool.imap` requests all batches in a thread of its own, which was never traced. A thread is now traced too if it has no frame of the job, and a function of
the standard library iterates in it. An executor that only calls `next` is still accepted. The test is `test_pool_that_reads_the_steps_ahead_is_refused`. It costs nothing in other jobs.

**Why a `for` statement has no fix.** `steps.append(step)` and `losses.append(compute_loss(step))` both change an undeclared list, which every resume refuses by name. A job that ends before its
first checkpoint gets a warning instead, and is correct unless the code after the loop was meant to be part of the steps. The failed attempt guessed that from a later change of `state`.
`test_for_statement_that_collects_the_steps_is_refused` is expected to fail.
