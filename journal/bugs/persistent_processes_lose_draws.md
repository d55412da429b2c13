# A validation dataset gets other draws in persistent processes after a resume

- **Found by** the fixer of the inputs, a model, by reading, and reproduced with snapshots in one process.
- **Cause.** With `persistent_workers`, the generators of the loader's processes continue from one pass to the next. A resume
  starts new processes.
- **Why they are not saved.** PyTorch has no request that returns a loader process's generators. Seeding them in
  each pass would change the draws of uninterrupted jobs, and undo a `worker_init_fn`.
- **Fix.** The first snapshot names `loader<processes>` for each listed loader with `persistent_workers`.
- **Test.** `test_persistent_processes_are_named_and_others_have_the_plain_draws` in `tests/unit/state/test_validation_loaders.py`.
- **Cost.** A job whose processes draw nothing must list the name. The message gives the line.
