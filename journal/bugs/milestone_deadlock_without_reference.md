# A snapshot one step before a milestone deadlocked a healthy job

**Found by** the recovery tester, a model. The job stayed at step 10 with nothing committed, and `running`.

**Cause.** A write voided the state's digests in the background, and the next step was to replace them. But the rank first waited
at the milestone for a permit, which needed the commit, which needed those digests.

**Fix.** Before any wait without a timeout, a rank ends the background digests, and computes them directly if they were voided.
The state has not changed since the reference step, so they are the same digests.

**Test.** `tests/cluster/faults/test_voided_digests.py` voids every background digest, and hangs without the fix. The script holds,
also with `--automatic`.

**Cost.** One direct digest of the state, while the rank would wait anyway.
