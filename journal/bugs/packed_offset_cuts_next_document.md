# A packed resume cut the start off an unchanged document

- **Found by** the tester of the client's known issues, a model.
- **Symptom.** After the cursor's document had been emptied under `--allow-change dataset`, the next document lost as
  many tokens as the cursor's offset.
- **Cause.** The offset was applied to the first document that had tokens.
- **Fix.** The offset applies only if the buffered document is the cursor's.
- **Test.** `tests/unit/data/test_record_forms.py::test_packed_resume_cuts_no_tokens_off_the_next_document`. The script
  passes.
- **Cost.** None.
