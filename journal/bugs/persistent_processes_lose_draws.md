Status: open

# A validation dataset gets other draws in persistent processes after a resume

- **Found by** the fixer of the inputs, a model, by reading, and reproduced with snapshots in one process.
- **Cause.** With `persistent_workers`, the generators of the loader's processes continue from one pass to the next. A resume
  starts new processes.
- **Why it stays.** No code was changed. PyTorch has no request that returns a loader process's generators. Seeding them in
  each pass would change the draws of uninterrupted jobs, and undo a `worker_init_fn`.
- **Test.** `test_persistent_processes_have_the_draws_of_an_uninterrupted_run` in `tests/unit/state/test_validation_loaders.py`,
  which is expected to fail.
