# Exception text showed `--github-token`, and a password that `repr` escapes

**Found by** the tester of signals, a model, through a failed `subprocess.run`.

**Cause.** The fix of [exception_text_holds_secret](exception_text_holds_secret.md) applied the suffix `_TOKEN` only to the
environment, and replaced only the literal value.

**Fix.** A long value of any name that ends in `token` or `key` counts, in each of its usual escaped spellings.

**Test.** `test_exception_text_hides_an_escaped_credential` in `tests/unit/data/test_credentials.py`. The script holds.

**Cost.** None.
