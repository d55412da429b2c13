# Commands crashed on text that standard output could not encode

- **Found by** two testers, models, with Latin-1 as the encoding.
- **Symptom.** `status`, `logs` and `metrics` ended with a traceback at a character of a path, an exception, a log or a metric's name. `export` exited 1 after it had succeeded.
- **Cause.** Python's standard output is strict, and data formats were written in the terminal's encoding.
- **Fix.** Text escapes such characters, as standard error does. JSON and CSV are always UTF-8.
- **Test.** `tests/unit/cli/test_output_encoding.py`.
- **Cost.** None.
