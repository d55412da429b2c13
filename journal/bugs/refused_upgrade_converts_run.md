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

**Third fix.** Refused or serving `node` commands still converted a job of 0.5.0. A leader that reads a record of format 6 now keeps that format until a launch
completes a step, or the checkpoints, output or fingerprints change (`quorum/compat/retained_format.py`). A vote's file has the format of its record, so no
process needs a flag. A comparison of the two releases' schemas showed only added fields with defaults. A repair, which had ruled this out, changes the catalog and so converts the record.
Fragments keep format 6, because their trailer is unchanged.

**Tests.** `test_machines_of_the_last_release_keep_their_format`. In [an experiment](../experiments/retained_format.py), the real 0.5.0 resumed to the right output
in all 8 cases: a stopped or killed job, which this release had refused, served on 5 or 4 of 5 machines, or run until a kill in its first step.

**Open part.** The votes' files still change, [as after any refusal](../accepted-launches.md#why-the-ballot-is-written). Formats before 6 have no writer, so after refused `node`
commands, 0.4.0 and earlier need `before-upgrade` as their `--dir`.
