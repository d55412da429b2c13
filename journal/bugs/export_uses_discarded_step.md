# An export of an archive took a step that a rollback had discarded

- **Found by** the network tester, a model, from a lead of the operator's tester.
- **Symptom.** After a rollback from step 200 to 50, `export --archive` and `archive --archive` copied step 200 without a word. The new archive resumed it without `--from-step`.
- **Cause.** Only `--from-archive` and `status` read the rollback's note.
- **Fix.** `export`, `archive` and `load_state` refuse the newest step unless it is named, as `--from-archive` does.
  `output` and `metrics` have no step to choose, and an archive may be kept just for the history of a divergence. So they print it, and say what it includes.
- **Test.** `tests/cluster/tools/test_rolled_back_archive.py`.
- **Cost.** One listing for each command.
