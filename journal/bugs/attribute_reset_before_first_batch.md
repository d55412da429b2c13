Status: open for values other than numbers, for fields of nested instances, and for a changed program or an earlier release's checkpoint.

# Code before the first batch overwrote restored attributes

**Found by** the tester of the worker library, a model. `tracker.reset()`, `dropout.p = 0.4` or an override of `train()` after
`worker.steps` gave other results after a recovery, with exit code 0. Release 0.3.0 has it too.

**Cause.** A resume repeats that code on the restored state, and the state's digests omit attributes.

**Fix, in part.** A snapshot lists the attributes that a step has changed from an `int` or `float` (`changed_numbers`). An unchanged
program gets those back at the first request for a batch, if that code has changed only numbers of their owner.

**Attempt.** Writing back every attribute, or refusing each difference, would break jobs that resume exactly. That code may
assign a temporary directory, clear a cache, reset the flag of something that each process initializes, or bind a buffer
to both an attribute and a local.

**Test.** `tests/unit/state/test_numeric_attributes.py`. Its last test shows the rest.

**Cost.** Each snapshot reads the attributes of the owners of numbers once more. A resume digests the other attributes of the owners
of changed numbers. A job that resets a counter there, to repeat an initialization in each process, must list it in `process_local`.
