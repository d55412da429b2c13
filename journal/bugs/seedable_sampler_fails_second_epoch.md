# Accelerate's `use_seedable_sampler` failed the job in its second epoch

- **Found by** the tester of resumes, a model. Release 0.3.0 ran the job.
- **Symptom.** `ValueError: zip() argument 2 is shorter than argument 1`.
- **Cause.** Since [injected_generator_repeats_records](injected_generator_repeats_records.md), the sampler keeps its `generator`
  of `None`. It creates one in its first pass, for which the cursor has no seed.
- **Fix.** `TorchLoader` seeds only the generators that it found at first. A later one is a variable of its sampler, which
  a resume reproduces and compares.
- **Test.** `test_sampler_may_create_its_generator_in_the_first_epoch` in `tests/cluster/pytorch/test_loader_epochs.py`.
- **Cost.** If such a generator continues across epochs, a resume reads the input again from the start of the job.
