# A job of 0.3.0 was refused if module-level code hashed an Arrow fingerprint

- **Found by** the tester of the fixes, a model.
- **Symptom.** The resume reported another dataset, although no file had changed.
- **Cause.** Module-level code runs before the job's rules version is known, and got the fingerprint with the new digest
  of the headers. That suffix was removed later, but only where it appeared literally.
- **Fix.** Module-level code gets the fingerprint without the suffix. From rules version 2, the withheld suffixes are
  appended to the fingerprint of a user's dataset. The parameters of extension types no longer enter the rest of the
  fingerprint.
- **Test.** `tests/unit/data/test_arrow_headers.py::test_fingerprint_that_module_level_code_hashes`. The script passes.
- **Cost.** A wrapper's fingerprint also covers the headers of an unrelated Arrow dataset whose fingerprint module-level
  code reads.
