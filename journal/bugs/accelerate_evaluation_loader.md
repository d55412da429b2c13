# A prepared evaluation loader changed the result after a resume

- **Found by** the PyTorch tester, a model.
- **Symptom.** Every loss after the first evaluation of the resumed process differed, with exit code 0.
- **Cause.** Accelerate calls `state_dict`, which creates the first pass's iterator. Only later passes draw a seed, so a
  new process omitted one draw.
- **Fix.** That of [persistent_validation_loader](persistent_validation_loader.md).
- **Test.** `tests/unit/state/test_validation_loaders.py`. The script passes.
- **Cost.** None.
