# A job of release 0.3.0 with an unused SQLite connection was refused

- **Found by** the tester of the late fixes, a model.
- **Symptom.** The resume exited 1: `no checkpoint holds the value of connection`.
- **Cause.** The current check queries a connection, which adds a cursor to it. The digest of release 0.3.0 covers the
  cursors, and such a query came between its pass after the restore and its pass at the first batch.
- **Fix.** No pass of the current check comes between those two.
- **Left.** If the job itself opens a connection after `worker.steps`, its stored digest is compared as before. If it
  opens one earlier and queries it between that call and the first batch, the current check has already read it, so the
  first resume from 0.3.0 is probably still refused. Neither case was run.
- **Test.** `test_stored_snapshot_resumes_with_an_open_sqlite_connection` in
  `tests/fixtures/test_stored_derived_digests.py`, with a snapshot that the release wrote. The script passes.
- **Cost.** None.
