# A validation loader's first pass ran again after a resume

**Found by** the fixer of [persistent_validation_loader](persistent_validation_loader.md), a model, and shown by unit
tests: the draws or the records differed after a resume.

**Cause.** A persistent loader that a step created and kept drew its seed again. A loader on which the job had called
`load_state_dict` began in the middle again, or ran its sampler during the restore.

**Fix.** In a new job, a loader that is created inside the loop starts its processes for each pass, so all passes draw
alike. Suppressing the repeated draw was rejected: after one pass, nothing shows whether the job keeps the loader or
creates another. A resume discards the pending state of a loader that had begun a pass.

**Test.** `test_persistent_loader_that_a_step_creates_draws_alike_in_each_pass` and the loaded cases in
`tests/unit/state/test_validation_loaders.py`.

**Cost.** Such a persistent loader forks in each pass, and later draws differ from those of plain PyTorch.
