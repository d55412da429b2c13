# `archive --overwrite --accept-lost-output` deleted the last copy of the output

**Found by** the tester of the archive fixes, a model. The cluster had lost output that the earlier archive still held. No release has it.

**Cause.** [The new option](gap_hides_later_output.md) let a copy with a gap replace a complete one. `export` had the same fault.

**Fix.** Both commands refuse the two options together.

**Test.** `test_copy_that_may_lack_output_overwrites_nothing`.

**Cost.** Each copy with a gap needs an empty destination.
