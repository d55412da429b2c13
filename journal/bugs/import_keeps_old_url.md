# An interrupted import ignored a corrected `--from-archive`

**Found by** the tester of the operator's tools, a model. The archive had moved, and each resume called it damaged.

**Cause.** The import read only the URL that the record got at its creation.

**Fix.** It prefers the URL of the leader's command. Objects are verified against the record's digests, so another archive cannot supply other bytes.

**Test.** `test_failed_import_continues_from_another_location`.
