Status: fixed for new checkpoints, and for the copies of `stepmark archive`. Limit: earlier ones keep the text, so rotate the secret.

# An upgraded job kept the arguments' text, and copied it to new archives

**Found by** the fixer of secrets, a model, from a known issue. A job of 0.2.0 with `--api-key` was extended by six
checkpoints with a new `--archive`. The key was in four fragments and in two objects of that archive.

**Cause.** The new checkpoints were deltas, whose base was the snapshot of 0.2.0. With a mostly constant state it never
retires.

**Fix.** An agent does not use a restored snapshot of an earlier release as a base. `stepmark archive` replaces the text by the fingerprint
that a restore would derive from it (`export/earlier_arguments.py`). A refusal would have left a finished job without any backup.

**Left.** Checkpoints and archives that an earlier release wrote keep their bytes, also if a resumed job's `--archive` copies one before its first commit.
They are named by their digests, and copies may exist anywhere, so only changing the secret helps.

**Test.** `test_new_checkpoints_have_no_base_of_an_earlier_release` and `test_copy_of_an_earlier_checkpoint_omits_the_text_of_its_arguments` in
`tests/fixtures/test_stored_secrets.py`.

**Cost.** One more whole upload after the upgrade.
