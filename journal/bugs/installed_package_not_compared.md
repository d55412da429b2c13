# Machines with different installed packages ran together

**Found by** the operations tester, a model. The job finished with mixed code.

**Cause.** The `code` fingerprint omitted installed files, even of the target's package.

**Fix.** It covers every loaded module of the job, as it was when it was imported. A worker also reports the value by
0.3.0's rule if that differs, and a stored job keeps that value, and its narrower coverage, until its code changes.

**Test.** `tests/cluster/acceptance/test_code_fingerprints.py`: `test_code_covers_the_installed_package_of_the_target`,
`test_code_that_a_release_stored_is_accepted`. The script holds.

**Cost.** A module outside the target's directory must now be equal on all machines.
