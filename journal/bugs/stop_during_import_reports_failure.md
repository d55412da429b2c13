# `stop` during an import stopped the job, and said that it had not

**Found by** the tester of the operator's tools, a model. It exited 1 with `the job ended before stop took effect`.

**Cause.** During an import, the status had the archive's `step` and a `committed_step` of 0, as if steps had been lost.

**Fix.** Both are 0 until the import has ended.

**Test.** `test_stop_during_an_import_succeeds`.

**Cost.** None.
