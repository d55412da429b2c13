Status: open

# An upgrade that fails in the set-up deletes `before-upgrade` if the job has an archive

**Found by** the tester of the operator tools' fixes, a model.

**Trigger.** A stopped job of 0.5.0 with `--archive`. Resume it with this release, and the code before the loop raises (a package that the new
environment lacks).

**Symptom.** Exit 1, no `before-upgrade`, and the archive has format version 7. 0.5.0 reads neither. Without `--archive` the backup is kept.

**Cause.** A set-up exception is a failure and no refusal, so a last copy follows. During it the state is `running` ("the job has failed; archiving"),
and `UpgradeBackup.show_status` deletes the backup at any `running`. That copy also converts the archive, although it holds nothing new, so a kept
backup could not continue it either.

**Test.** `tests/known_bugs/operations/failed_upgrade_deletes_backup.py`, an expected failure. Since a launch keeps `before-upgrade` until its first commit,
the backup stays. The archive is still converted, and no fix of that has been tried.
