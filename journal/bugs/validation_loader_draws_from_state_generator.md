# A persistent validation loader whose generator is in `state` could not resume

- **Found by** the late tester, a model.
- **Symptom.** The replay check failed on the state key `generator`.
- **Cause.** A resume begins the loader's first pass, and put back only the global generators afterwards.
- **Fix.** It also puts back the generators of the loader and its samplers.
- **Test.** `tests/unit/state/test_validation_loaders.py::test_resume_leaves_a_generator_of_the_state`. The script
  passes.
- **Cost.** None.
