# A shard was left out if only a spare with fewer files had it

**Found by** the fixer of [the comparison with spares](spares_files_not_compared.md), a model.

**Cause.** A spare reported only totals and one digest of its names, so a smaller listing was taken for a subset of the rank's.

**Fix.** The probe has a 4-byte hash of each of the rank's names, and a spare reports one name that is not among them. If a second
listing of the rank lacks it too, the rank raises `DataError`.

**Test.** `test_spare_with_fewer_files_is_reported_only_if_the_rank_lacks_one` in `tests/unit/data/test_launch_lists.py`, and
`tests/unit/coordinator/test_spare_listings.py`.

**Cost.** A probe grows by up to 64 KiB, and has no hashes above 16,384 files. The probe and its answer each have one more
optional field. Nothing stored changes.
