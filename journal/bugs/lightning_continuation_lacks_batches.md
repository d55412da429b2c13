Status: open

# Lightning cannot continue inside an update if its batches are a tokenizer's

**Found by** the library tester, a model, as the twin of [the Trainer's bug](stored_update_needs_archive_trust.md).

**Symptom.** The collator returns a tokenizer's `BatchEncoding`, `accumulate_grad_batches` is 3, and a hook sets `should_stop` after an update's first batch.
The job finishes, and warns that a checkpoint cannot hold `pending batches`. `--continue-after` then fails with a `UsageError` that names that key. With `dict(batch)`, it gives the weights of Lightning alone.
Tensor subclasses, nested and CSR tensors, and a namedtuple whose class the collator creates give the same warning. No result is wrong.

**Cause.** The final checkpoint [stores the unapplied microbatches](lightning_continue_after_inside_update.md) as an attribute, so an unsupported one becomes a placeholder. A `BatchEncoding` holds the tokenizer's native `Encoding` objects.
A batch of the job's own dataclass is stored, and its job continues exactly, but `--from-archive` needs `--trust-archive` for that class.

**Considered, not tried.** Storing a `BatchEncoding` as a dict, as the Trainer's adapter does, covers only that class and loses `word_ids`.
Reading the batches again covers all, but needs the cursor and the generators from before the step in the checkpoint, which changes the stored format.
A copy without its `Encoding` objects keeps the format, but stores the class. A `--from-archive` that works today would then need `--trust-archive`, as in the Trainer's bug.

**Test.** `test_continued_job_applies_every_update[encoding-3]` is expected to fail.
