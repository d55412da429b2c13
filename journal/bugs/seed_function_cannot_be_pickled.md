# `np.random.seed` could not be pickled after a loader had started

- **Found by** the late tester, a model.
- **Symptom.** A spawn pool with `initializer=np.random.seed` raised `PicklingError`.
- **Cause.** The loader replaced that function by a wrapper after the job had bound the original.
- **Fix.** The worker wraps the functions of `random` and NumPy before it imports the job. That also covers `from random
  import seed`. Of PyTorch's, only the names in `torch` are wrapped, and pickle finds the originals in `torch.random`.
- **Test.** The script showed it and passes.
  `tests/unit/data/test_global_draws.py::test_setters_that_the_job_has_bound_can_be_pickled` covers the new order.
- **Cost.** None.
