# The job's subclass of an exempt class was never checked

**Found by** a tester of the known client reports, a model. The losses in a subclass of `Thread` were lost silently.

**Cause.** The exemption covered all attributes.

**Fix.** The attributes whose names occur in no method of the libraries' base classes are digested.

**Left.** An attribute with a name that the base class uses, such as `total` in a subclass of `tqdm`, stays exempt.

**Test.** `test_own_attribute_of_an_exempt_subclass_is_named` and the next test in
`tests/unit/state/test_hidden_progress.py`. The script holds once its harness takes the refusal's text, `no
checkpoint holds the value of`, for a report.

**Cost.** A background thread's own counter or queue must now be listed.
