# `status --archive` omitted the warning that a resume needs `--trust-archive`

**Found by** the tester of the operator's tools, a model. The resume was then refused after the whole import.

**Cause.** The warning belongs to the status's `archive`, which needs a URL, and an archive's record has none.

**Fix.** The reader supplies its URL. The archived record also keeps the count of skipped milestones, and what `status` needs to name unsaved
variables.

**Test.** `test_status_of_an_archive_warns_of_named_code` in `tests/unit/reader/test_stored_status.py`.

**Cost.** None.
