Status: closed, except for the libraries of a program that `subprocess` starts

# A resume accepted another version of an installed library

- **Found by** the tester of known issues, a model.
- **Symptom.** One word was cleaned as `straße` before a stop and as `strasse` after it.
- **Cause.** Release 0.3.0 compared only NumPy, SciPy, PyTorch and JAX, and 0.4.0 only what the job's files import.
- **Fix.** Each snapshot also has the version of every other library in `sys.modules`, apart from those that were loaded before
  the job. A launch compares them until its first commit. Stored logs lack these keys, and new keys are accepted.
- **Rejected.** Comparing them in later recoveries. A rank that moves to a machine with another `certifi` would end the job. That was [reversed later](recovery_accepts_other_dependency.md).
- **Tests.** `test_version_of_a_dependency_of_a_library_is_compared` in `tests/unit/worker/test_program.py`, and its neighbours.
- **Cost.** A resume after any upgrade needs `--allow-change dependencies`, also if it cannot affect the result. A worker's first
  snapshot or restore takes 0.15 s more with the 37 libraries that `Trainer`, pandas and scikit-learn load, and later ones 1 ms (measured once).
- **Limit.** A library that only a library in a child process imports is not seen.

## After 0.5.0

A child of `multiprocessing` logs each library that it imports, so `test_dependency_that_only_a_child_imports_is_compared` passes.
Fingerprinting every installed distribution was rejected by reasoning: it would refuse resumes for packages that nothing imports. Another
program may have another interpreter, whose libraries the worker cannot look up at a resume.

**Attempt for `subprocess`.** With [a patch](../experiments/program_libraries.patch), a program in the worker's environment logs its packages, and the worker looks up their versions. It refused the upgrade,
and also an unchanged job whose step extends `sys.path`, because the worker then finds another version than at the resume. It was dropped.
A lookup on the initial `sys.path` is left to try, and would not cover another environment. `test_library_that_only_another_program_imports_is_compared` is expected to fail.
