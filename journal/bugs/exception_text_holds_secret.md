Status: open, as a limit for logs and the status. Archives hold no such text.

# Exception text put a job's secrets into its logs and its status

**Found by** the reader of the journal, a model. A job raised an error with its `--api-key` and a `SERVICE_API_KEY`
from its environment. Both were in the rank logs, the event log, every control record and `status`, but not in the archive.

**Cause.** Only the passwords and queries of URLs were removed.

**Fix.** The worker replaces the value of each option and environment variable that is named like a credential. The tester
of signals, a model, then found `--github-token` and a password that `repr` had escaped. So a long value of any name that
ends in `token` or `key` counts too, as do a value's spellings in literals, URLs and shell commands.

An archive has the exception's type and rank, and now also its file name and line, so that its report locates a failure.

**Left.** In logs and the status, a secret from a file or a service, or one that the job prints itself. Nothing tells it from other text, and
without the text a failure cannot be diagnosed. Those files have the run directory's mode 0700.

**Tried.** [An experiment](../experiments/redact_opened_files.py) records each opened file with an audit hook, and hides the content of small ones. It hides a
secret that is a whole file. A field of a JSON file, a rotated file and a service's reply still leak, and the hook makes `id()`, which a snapshot calls for each
object, take 162 ns instead of 40. To keep the text only in the rank's log would not close the leak either, since `logs` prints that to the same readers.

**Test.** `test_exception_text_hides_credentials_of_the_job` in `tests/unit/data/test_credentials.py`, next to an
expected failure for the rest. `tests/cluster/tools/test_untrusted_archives.py` searches every file of both kinds of archive.

**Cost.** None.
