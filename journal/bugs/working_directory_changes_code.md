# An unchanged job was refused from another working directory

**Found by** the operations tester, a model. The resume failed with another `code`.

**Cause.** The fingerprint covered the files below the working directory.

**Fix.** It covers the job's loaded modules wherever they are. A job that 0.3.0 stored keeps the old value, and so still
needs its directory.

**Test.** `tests/cluster/acceptance/test_code_fingerprints.py`: `test_code_does_not_depend_on_the_working_directory`.
The script holds.

**Cost.** None.
