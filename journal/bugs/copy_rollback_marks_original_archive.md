# A second rollback on a debugging copy marked the original's archive

**Found by** the tester of these fixes, a model. `--from-archive` was then refused for a job that was never rolled back.

**Cause.** [The note](import_resumes_discarded_history.md) was omitted only while `launch.json` had the original's inode, and any launch replaced
that.

**Fix.** `launch.json` remembers that the directory is a copy, until it is launched with `--archive`. The refusal names the file to delete.

**Test.** `test_import_of_a_discarded_step_needs_from_step`.

**Cost.** With `--join`, nothing tells a copy of a job from the original.
