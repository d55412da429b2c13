# `--from-archive ""` started a new job at step 0

**Found by** the tester of the operator's tools, a model, with an unset shell variable. Release 0.3.0 does the same.

**Cause.** The options tested the value for `None`, and the coordinator for truth.

**Fix.** An empty value is a usage error, as for `--archive`.

**Test.** `test_invalid_options_are_refused_before_the_job_starts`. The tester's script passes.

**Cost.** A script must omit the option instead of passing an empty value.
