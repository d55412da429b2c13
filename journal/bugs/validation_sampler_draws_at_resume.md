# A persistent validation loader's sampler changed `state` at a resume

- **Found by** the last tester, a model.
- **Symptom.** The replay check failed on a NumPy generator that the sampler draws from.
- **Cause.** A resume began the loader's first pass, which ran the sampler, and put back only PyTorch's generators.
- **Fix.** The resume starts the loader's processes with an empty sampler. Starting them before the restore was
  rejected, because they would inherit the initial state.
- **Test.** `tests/unit/state/test_validation_loaders.py::test_resume_does_not_iterate_over_the_sampler`. The script
  passes.
- **Cost.** None.
