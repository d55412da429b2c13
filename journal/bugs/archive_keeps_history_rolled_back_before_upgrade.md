# An archive kept a history that 0.2.0 had rolled back

**Found by** the operations tester, a model. `--archive` extended a backup of 0.2.0 with another history, and exited 0.

**Cause.** Releases before 0.3.0 wrote no version vector and no rollbacks, and an empty vector passed as an ancestor.

**Fix.** Such a record is continued only by a job that still retains its newest checkpoint. Any other launch is refused.

**Test.** `tests/cluster/tools/test_archive_writers.py`:
`test_backup_without_a_version_vector_is_continued_only_from_its_checkpoint`.
The script and `--shorter` are inconclusive, because the launch is now refused. Their control holds.

**Cost.** An older backup of such a release cannot serve as `--archive`.
