Status: fixed

# A collator that is a method of the model failed the job with a false `<reset>`

**Found by** the tester of ordinary programs, a model. Release 0.5.0 does the same.

**Symptom.** With `collate_fn=model.collate`, the first checkpoint after a step had changed a list or a tokenizer of the module named
`state/model<attributes>/NAME<reset>`. A Trainer with a list as `train_dataset` named `_signature_columns<reset>` after an evaluation.

**Cause.** Until it is opened, a `TorchLoader` also lists the state's objects as verified. The attributes had the digest of an exempt value at
`worker.steps`, and their own at the first batch, which counted as an assignment in between.

**Failed attempt.** Repeating the first reading once the loader was open let the job finish, but no checkpoint resumed. The loader also reached the
Trainer's callbacks through the module, so `ModelCheckpoint` seemed to have a changed function, and lost all its attributes.

**Fix.** The loader's search stops at the state's objects from the start.

**Test.** `test_job_continues_after_a_stop_inside_an_update_with_other_callbacks`. The tester's script holds.

**Cost.** One more walk of the state before a `TorchLoader` opens.
