# The job's subclass of an exempt class was never checked

**Found by** a tester of the known client reports, a model. The losses in a subclass of `Thread` were lost silently.

**Cause.** The exemption covered all attributes.

**Attempt.** Release 0.4.0 digested only the attributes whose names occur in no method of the libraries' base classes. That missed
`total` in a subclass of `tqdm`.

**Fix.** All attributes of the job's subclass are digested, and the scan of the methods is deleted.

**Test.** `test_own_attribute_of_an_exempt_subclass_is_named` and the next test in `tests/unit/state/test_hidden_progress.py`, and
`test_total_of_a_tqdm_subclass_is_named`.

**Cost.** An instance of the job's own subclass of a progress bar, thread or logger must be listed if its use changes it.
