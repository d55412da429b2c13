# A refused upgrade converts a run that has no room for its backup

- **Found by** the operator's tester, a model, with a nearly full disk, and then with storage nodes on another file system than a small `--dir`.
- **Symptom.** The launch warns that it `cannot keep a backup`, and is then refused. 0.5.0 cannot read the run, and there is no `before-upgrade`. No data is lost.
- **Cause.** The backup is in `--dir`, so across file systems it copies every fragment. After an error the launch goes on without it.
- **Fix.** A job of 0.5.0 [keeps its format](refused_upgrade_converts_run.md) without a backup.
- **Open for 0.4.0 and earlier.** Both options were only judged by reading. Refusing the launch would block a correct upgrade. Keeping each node's links on its own disk would cover
  other file systems but not a full one, and `before-upgrade` would no longer be one directory.
- **Test.** `test_refused_upgrade_without_a_backup_keeps_the_format`, whose case of 0.3.0 is an expected failure.
