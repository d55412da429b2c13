# A prestarted set-up's exception showed secrets in clear text

- **Found by** the tester of guards, a model.
- **Symptom.** Tokens from the environment, the options and a URL appeared in `status` and in the logs.
- **Cause.** A process without a generation reported its exception by its own path, which skipped the redaction.
- **Fix.** That path, and the text of a store's outage, go through `redact_text` before any truncation.
- **Test.** `test_exception_of_an_early_process_is_redacted` in `tests/unit/worker/test_startup_errors.py`.
- **Cost.** None.
