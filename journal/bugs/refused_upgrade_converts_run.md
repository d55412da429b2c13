# A refusal advised finishing with the earlier release, which could no longer read the job

**Found by** the tester of the operator's tools, a model. After a refused resume, 0.3.0 rejected the format of the directory and of the archive.

**Cause.** The ranks refuse a checkpoint only after the election has rewritten the record, and a last copy followed.

**Fix.** The archive stays, because the launch is not [accepted](../accepted-launches.md). The launcher links the earlier files into `before-upgrade`,
deletes that at the first commit, and otherwise names it. The earlier release resumes there. Writing the earlier format until the acceptance would need
a writer for each format. Putting the files back automatically would give the storage nodes old disk images, on machines that may disagree about the
outcome.

**Test.** `tests/fixtures/test_refused_upgrade.py`.

**Second fix.** A local launcher holds every disk, so it [puts the files back](../accepted-launches.md#why-the-ballot-is-written), and the tester's script holds. `pin` and `rollback` keep format 6,
and leave a `before-upgrade` of older formats.

**Cost.** A file system without hard links gets a copy.

**Open part.** After refused `node` commands, the earlier release needs `before-upgrade` as its `--dir`.
