# `--create` ignored the other machines' `created`

**Found by** the tester of known issues, a model. The job restarted from step 0, although two workers had their
directories.

**Cause.** `created` affected only its own machine's coordinator.

**Fix.** Every process reports its directory's job, and any such report refuses a creation, except that of the archive's
origin. If the workers come after the creation, they do not join, and the new job fails before its first step. With
every directory gone (`--all`), nothing tells the command from a first start, which only `--create-deadline` can
prevent.

**Test.** `tests/cluster/acceptance/test_job_identity.py`:
`test_create_is_refused_if_only_the_workers_have_their_directories`. The script holds.

**Cost.** One stale directory refuses a new job until it is emptied.
