# A failed `export --overwrite` left no export

**Found by** a reader of the code, a model. An unreadable segment was enough.

**Cause.** The manifest was deleted first, because the new files have the old ones' names.

**Fix.** The command publishes its files under the names of its [claim](../destination-claims.md), and then copies them. A failed export deletes the
files that it has added.

**Test.** `tests/cluster/tools/test_destination_claims.py`: `test_overwrite_leaves_a_complete_export_after_each_of_its_changes`, and
`test_failed_export_leaves_the_destination_as_it_was`.

**Cost.** An overwrite needs room for both exports. Without hard links it writes twice.
