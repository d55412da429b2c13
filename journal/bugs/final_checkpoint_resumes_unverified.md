Status: open for an extension of less than a minute, and for progress that no later step changes or uses

# An extension of a finished job was never verified

**Found by** a reader of the code, a model.

**Symptom.** A job began to keep progress in a library's global after its trial restore, and finished. Its extension lost that progress, and exited 0.

**Cause.** No step follows the last checkpoint, so it has no digests to compare. The control record noted the earlier trial, so none was repeated.

**Fix.** A resume without a replay check requests a trial restore, which fails the job if its steps still depend on such progress.

**Why the resume itself cannot be checked.** That needs the digests of a step that ran on from the live state, and the input had ended. Repeating
the steps before the last checkpoint would verify an earlier one, under arguments or code that an extension usually changes.

**Test.** `test_extension_of_a_final_checkpoint_repeats_the_trial_restore`. `test_extension_verifies_the_final_checkpoint` is expected to fail.

**Cost.** One trial after an extension, a resize, or a resume with another dataset or `--allow-change replay`.
