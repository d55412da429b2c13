# Turning on `load_best_model_at_end` at a resume discarded the training

**Found by** the tester of the framework adapters, a model. `train()` returned with the weights from before step 0.

**Cause.** The restored `best_model_checkpoint` made the Trainer load `best_model`, which no save had filled.

**Fix.** While `best_model` is empty, the Trainer loads its own directory. If a machine lacks that, the resume is refused before its first step.

**Cost.** None.

**Test.** `test_option_that_a_resume_turns_on_needs_the_trainers_files`.
