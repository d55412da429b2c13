# The comparison of a `LambdaLR` hung in a multithreaded kernel

**Found by** a tester, a model. A resume with changed arguments and an unchanged schedule was refused after 30 s.

**Cause.** The forked child that calls the function has none of OpenMP's threads, and waited for them until its timeout.

**Fix.** The child uses one thread, as a `DataLoader`'s process does.

**Test.** `test_compared_function_may_call_a_multithreaded_kernel`.
