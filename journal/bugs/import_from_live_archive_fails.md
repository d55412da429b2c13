# An import failed if the archive's job published a copy meanwhile

**Found by** the tester of the archive fixes, a model. `--from-step` of a milestone called an output file missing, and so did
every later launch.

**Cause.** A copy moves a short last segment, or a damaged object, to a new file. The import knew only the first names.

**Fix.** If a file fails, the import finds the same bytes in the newest record: a part by its digest, and output by its offset.
The original digest decides whether they are the same. The check of sizes at the start also reads a newer record.

**Test.** `tests/unit/reader/test_changed_source.py`, the two tests `test_import_finds_...`. The script holds. The retry of the
check of sizes has no test.

**Cost.** One read of the record for each moved object.
