# Records with a `token` field counted as credentials

**Found by** the tester of signals, a model. A list of records such as `{"token": word}` failed a recovery once a word had
16 characters. 0.3.0 recovered.

**Cause.** The deeper search for [credentials](attribute_token_is_archived.md) applied the rule for an attribute's own
name to lists and nested records.

**Fix.** Lists are not searched. Below the first level, a string needs both an unambiguous name and 16 characters.

**Test.** `test_other_strings_are_restored` in `tests/unit/state/test_unsaved_values.py`. The script holds.

**Cost.** A credential in a list is stored.
