# A curriculum in a dataset was neither saved nor reported

**Found by** the field tester, a model. Checkpoints committed, and the resume was refused. So were those of a split dataset with its own generator, and of a seeded collator after an evaluation.

**Cause.** The loader's objects are exempt from the check of the variables, but its resume repeated only its own reads.

**Fix.** The cursor holds the changed attributes of the dataset and the collator, and a resume assigns them if reading does not give them. See [loader-variable-values.md](../loader-variable-values.md).

**Cost.** Up to 4 MiB in a snapshot for each changed attribute.

**Test.** `test_loader_values.py`, and `test_job_equals_its_framework_alone` with `fit_with_end_hooks`.
