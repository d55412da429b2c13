# A delayed DELETE removed an export

**Found by** the archive tester, a model. The store applied a retried DELETE after the PUT of the same key.

**Cause.** An export deleted its names before it wrote them.

**Fix.** Files are replaced by a write alone. One exception remains: `--overwrite` first deletes an existing `manifest.json`,
which must never name the files of two steps. A late DELETE of it makes the export look incomplete, and loses no tensor.

**Test.** `tests/unit/tools/test_weights_export.py`: `test_export_never_deletes_a_file_that_it_writes`. The script holds.

**Cost.** None.
