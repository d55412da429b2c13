# `logs --copy-to` repeated the lines that 0.5.0 had copied for an imported job

**Found by** the tester of these fixes, a model. `logs --archive` printed them twice.

**Cause.** That job now has [its own file](imported_job_restarts_generations.md), and 0.5.0 had put its lines in the first.

**Fix.** A copy omits the lines that the first file has.

**Test.** `test_copy_omits_the_lines_that_release_0_5_0_has_copied`.

**Cost.** Such a copy reads that file too.
