Status: fixed

# A Trainer that stopped inside an update needed `--trust-archive`

- **Found by** the tester of the input's fixes, a model. No release has it.
- **Symptom.** The job's collator returned a `BatchEncoding`, as a tokenizer does. `--from-archive` refused its final checkpoint, which named that class.
- **Cause.** That checkpoint [stores the interrupted update's batches](trainer_continue_after_inside_update.md).
- **Fix.** It stores each as a dict and a flag, and the continuation creates the `BatchEncoding`. That has no `word_ids`, as before.
- **Test.** `test_job_continues_after_a_stop_inside_an_update` also starts the stopped job from its archive.
- **Cost.** None.
