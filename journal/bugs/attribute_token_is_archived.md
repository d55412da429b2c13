Status: open, as a limit. An attribute is part of `state`, and the patterns of names are not extended.

# A refreshed access token was archived in plain text

**Found by** a tester of the known client reports, a model. Two archived files held a token that `state_dict`
omitted.

**Cause.** A snapshot saves every changed attribute.

**Fix.** A changed string under a name such as `access_token`, `password` or `Authorization`, in an attribute or in
its [small dicts, namespaces and dataclasses](token_records_prevent_resume.md), is left out unless the state has it anyway. It is reported like a variable outside the state, so a
wrong guess is refused by name and never lost silently.

**Left.** A secret under another name, in a list, or beyond 64 fields or 1,024 values, is still saved. No fix exists for the name:
`self.ticket = fetch()` is a secret in one job and a position in another. Storing it leaks the first, and omitting it
refuses the second, as it would every job that keeps a phase's name or a `page_token` in an attribute.

**Test.** `test_credential_that_state_dict_omits_is_named_and_not_stored` in
`tests/unit/state/test_unsaved_values.py`. The script holds. An expected failure there shows the rest.

**Cost.** A job with such an attribute must list it before it can resume.
