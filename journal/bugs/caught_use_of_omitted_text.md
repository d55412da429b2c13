# A step caught the refusal of omitted text

**Found by** a tester, a model. After a resume, a step read a string that `state_dict` omits inside `try ... except Exception`, and used its
fallback. The job exited 0 with a score of 0, where an uninterrupted run and 0.5.0 give 30.

**Cause.** The [placeholder](attribute_token_is_archived.md) only raised `UsageError` at its use.

**Fix.** It also records the use, and the end of that step raises the error again, before any snapshot.

**Test.** `tests/cluster/acceptance/test_omitted_text.py`.

**Open.** C code checks a type without calling a method, so nothing records that use. A job that catches the `TypeError` of `re.match` still goes on.
`test_caught_type_error_of_omitted_text_changes_no_result` is expected to fail. A use outside a step is not recorded either.
