# A stop after a divergence did not archive the checkpoint before it

**Found by** the tester of the operator's tools, a model. `status --archive` called step 101 kept, and the archive lacked it.

**Cause.** Only a final snapshot pinned a value early. A stop and a failure have none.

**Fix.** The write of any outcome pins what is due, and the last copy is repeated for a milestone that appeared during it. `status` says `kept` only
of a checkpoint that the record which it reads has.

**Test.** `tests/simulation/test_divergence_scenarios.py`, and `test_checkpoint_that_the_record_lacks_is_not_called_kept`.

**Cost.** A stop copies one more checkpoint if a value is not finite at that moment.
