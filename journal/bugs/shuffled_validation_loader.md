# A shuffled validation loader begins with its first order after a resume

- **Found by** a tester of the upgrade, a model, with Accelerate. The fixer of the inputs, a model, found it in new jobs too,
  and with `StatefulDataLoader(shuffle=True)` or `generator=`.
- **Symptom.** The replay check fails if a repeated step validates. Otherwise the later passes have other batches.
- **Cause.** These loaders shuffle with a generator of their own, or with Accelerate's count of passes. Neither is saved.
- **Attempt.** A snapshot stored those that the loop had changed. A tester of that fix, a model, showed that a job which
  positions such a loader itself, with `islice`, was then advanced twice, and finished with wrong output. That job is exact
  in 0.3.0 and follows the meaning of `process_local`, and a snapshot cannot tell it from the other. The fix was undone.
- **Fix.** The first snapshot names `loader<order>` if a listed loader, its samplers, its dataset or its collator have a generator outside
  `state`, or if Accelerate calls their `set_epoch`. A resume makes the same check before its first step. A prototype compared the
  generators' states instead, which names the loader only after its first pass, possibly hours later.
- **A first version** read only PyTorch generators named `generator`, and no collator. A job with
  `DataCollatorForLanguageModeling(seed=1)` then finished with other masks and exit code 0.
- **Second fix.** Each snapshot searches the listed variables for loaders that a step has created, and all listed loaders for nested
  generators, among 5,000 objects each. An unsaved generator is named if it is new or has drawn, so one that only built the dataset needs no declaration.
  The two tests of loaders in `test_known_issues.py` and `test_nested_generator_is_named_...` in `test_unverified_variables.py` show it.
- **Test.** `test_shuffled_loader_is_named_before_its_first_pass` in `tests/unit/state/test_validation_loaders.py`.
- **Cost.** A job that positions the loader itself, or whose results ignore the order, must list the name.
