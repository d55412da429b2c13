# Exception text put a job's secrets into its logs and its status

**Found by** the reader of the journal, a model. A job raised an error with its `--api-key` and a `SERVICE_API_KEY`
from its environment. Both were in the rank logs, the event log, every control record and `status`, but not in the archive.

**Cause.** Only the passwords and queries of URLs were removed.

**Fix.** The worker replaces the value of each option and environment variable that is named like a credential. The tester
of signals, a model, then found `--github-token` and a password that `repr` had escaped. So a long value of any name that
ends in `token` or `key` counts too, as do a value's spellings in literals, URLs and shell commands.

**Left.** A secret from a file or a service, or one that the job prints itself. Nothing tells it from other text, and
without the text a failure cannot be diagnosed. Those files have the run directory's mode 0700.

**Test.** `test_exception_text_hides_credentials_of_the_job` in `tests/unit/data/test_credentials.py`, next to an
expected failure for the rest.

**Cost.** None.
