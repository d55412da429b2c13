# After a failed import, another, intact archive was called damaged

**Found by** the tester of the operator's tools, a model, in the fix of [import_keeps_old_url.md](import_keeps_old_url.md).

**Cause.** The import looked for the first archive's objects at the new URL, and the error named only that URL.

**Fix.** The error first names the archive that the job is importing, and says that another one needs an empty `--dir`.

**Test.** `test_failed_import_from_another_location_names_the_first`.

**Left.** The error still quotes the failed read, which says "damaged", because the URL may be a damaged copy. The tester's script matches that word.
