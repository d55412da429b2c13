# A refreshed access token was archived in plain text

**Found by** a tester of the known client reports, a model. Two archived files held a token that `state_dict`
omitted.

**Cause.** A snapshot saves every changed attribute.

**Fix.** A changed string under a name such as `access_token`, `password` or `Authorization`, in an attribute or one
level below, is left out unless the state has it anyway. It is reported like a variable outside the state, so a
wrong guess is refused by name and never lost silently.

**Left.** A secret under another name, or deeper, is still saved. Nothing tells it from a string that is progress,
such as a phase's name.

**Test.** `test_credential_that_state_dict_omits_is_named_and_not_stored` in
`tests/unit/state/test_unsaved_values.py`. The script holds.

**Cost.** A job with such an attribute must list it before it can resume.
