# A refusal advised finishing with the earlier release, which could no longer read the job

**Found by** the tester of the operator's tools, a model. After a refused resume, 0.3.0 rejected the format of the directory and of the archive.

**Cause.** The ranks refuse a checkpoint only after the election has rewritten the record, and a last copy followed.

**Fix.** The archive stays, because the launch is not [accepted](../accepted-launches.md). The launcher links the earlier files into `before-upgrade`,
deletes that at the first commit, and otherwise names it. The earlier release resumes there. Writing the earlier format until the acceptance would need
a writer for each format. Putting the files back automatically would give the storage nodes old disk images, on machines that may disagree about the
outcome.

**Test.** `tests/fixtures/test_refused_upgrade.py`.

**Cost.** The earlier release needs that `--dir`: the same command still fails. A file system without hard links gets a copy. `pin` and `rollback`
convert without a backup.

**Open part.** `tests/known_bugs/operations/refused_upgrade_converts_run.py`, an expected failure, repeats the earlier release's unchanged command.
