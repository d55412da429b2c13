# `status` showed the error of an archive copy that was no longer required

**Found by** a tester of the archive, a model. After `pin --remove` of a milestone whose copy had failed, `status` said `cannot archive` until the
next scheduled copy, although the store was back. The cluster also retained that checkpoint.

**Cause.** Only a complete copy cleared the error.

**Fix.** The copy and its error also end when no checkpoint is due, or when a rollback defers the copy.

**Test.** `test_release_of_a_milestone_ends_its_failed_copy_and_clears_the_error`.

**Cost.** An outage that continues shows again only at the next copy.
