# A job with a vendored library failed once it spawned a process

- **Found by** the tester of the input fixes, a model.
- **Symptom.** `tqdm has changed while the job was running`, without any change.
- **Cause.** The versions were looked up before the file had extended `sys.path`.
- **Fix.** They are looked up after it has run, in the loaded module if there is one. A child's other result is ignored.
- **Test.** `test_vendored_copy_of_a_library_is_compared_instead_of_the_installed_one` in
  `tests/unit/worker/test_program.py`. The script holds.
- **Cost.** None.
