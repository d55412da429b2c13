# An upgrade whose set-up raised an exception kept no backup, and converted the archive

**Found by** the tester of these fixes, a model. The earlier release could then read neither.

**Cause.** The exception failed the job, so a last copy followed. The status says `running` during that, which deleted [the
backup](refused_upgrade_converts_run.md).

**Fix.** The backup stays until the first commit, and any failure before a completed step is a refusal.

**Test.** `test_launch_is_accepted_only_once_it_has_completed_a_step`.

**Cost.** None.
