# After an allowed change, an instance in `state` called another lambda

**Found by** the worker tester, a model. One more lambda in a dict turned `triple` into `square`.

**Cause.** Functions of one name were numbered in their order of discovery.

**Fix.** A snapshot has a digest of each function of a name that it refers to. A changed program's are matched by it, or the
resume is refused. The only function of a name may still be edited. Earlier snapshots have no digests and are matched as
before.

**Test.** `test_function_is_found_after_another_of_its_name_was_added` in `tests/unit/state/test_exact_values.py`. The script
holds.

**Cost.** Editing a lambda that `state` refers to is refused if its scope has another.
