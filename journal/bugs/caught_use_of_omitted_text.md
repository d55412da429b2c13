# A step caught the refusal of omitted text

**Found by** a tester, a model. After a resume, a step read a string that `state_dict` omits inside `try ... except Exception`, and used its
fallback. The job exited 0 with a score of 0, where an uninterrupted run and 0.5.0 give 30.

**Cause.** To [refuse fewer jobs](attribute_token_is_archived.md), d4943d67 restored such text as a placeholder that raised an error at its use.

**Failed fix.** 6d8ef812 also recorded the use, and raised the error again at the step's end. But C code checks a type without calling a method, so a caught
`TypeError` of `re.match`, or a `json.dumps` with a `default`, still went on.

**Fix.** Both are undone, so the attribute is named at its first checkpoint again. A refusal with a remedy is better than a wrong result.

**Test.** `test_omitted_text_whose_use_would_be_caught_is_named` in `tests/unit/state/test_unsaved_values.py`.
