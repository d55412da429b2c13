# The comparison of a `LambdaLR` crashed a job that ignores SIGCHLD

**Found by** a tester, a model. A resume with changed arguments and an unchanged schedule failed with `ChildProcessError`.

**Cause.** The child that calls the function answered with its exit status, which the kernel discards if SIGCHLD is ignored.

**Fix.** It writes its answer to a shared page.

**Test.** `test_function_is_compared_in_a_job_that_ignores_sigchld`.
