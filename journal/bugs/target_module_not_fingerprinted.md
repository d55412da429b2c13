# A resume accepted another module's function, and another `PYTHONHASHSEED`

**Found by** the operations tester, a model, by reading. Both reproduced: `pkg.b:train` resumed a job of `pkg.a:train` and wrote
its own output, with exit code 0.

**Cause.** `code` had the function's name and the set of imported files, which is the same if the package imports both modules.
The hash seed, which decides the order of sets, was no fingerprint.

**Fix.** The target's file counts twice in `code`. `PYTHONHASHSEED` is a fingerprint, with the value at the worker's start. A job
of 0.3.0 or earlier keeps its `code`, and accepts any seed.

**Test.** `tests/cluster/acceptance/test_code_fingerprints.py`. **Cost.** None.
