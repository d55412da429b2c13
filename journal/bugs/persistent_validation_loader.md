# A validation loader with `persistent_workers` changed the result after a resume

- **Found by** the PyTorch tester, a model.
- **Symptom.** Every loss after the first evaluation of the resumed process differed, with exit code 0.
- **Cause.** Such a loader draws its seed from the global generator only in its first pass, which a new process repeats.
- **Fix.** A snapshot stores which loaders that `process_local` reaches have begun a pass. At the first request of a
  batch, a resume begins that pass with the generators preserved. An own generator for each loader was rejected, because
  it changes uninterrupted runs. For a loader that the loop creates, see
  [validation_loader_first_pass](validation_loader_first_pass.md).
- **Test.** `tests/unit/state/test_validation_loaders.py`. The script passes.
- **Cost.** One search of the declared variables when the loop starts. A resume starts the loader's processes early.
