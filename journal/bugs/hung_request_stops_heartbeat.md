# One request without a reply stopped the archive's heartbeat

**Found by** a tester of the fixes, a model, on SeaweedFS behind a proxy that held one `PUT`.

**Symptom.** The running job wrote no heartbeat for over a minute, although the store answered every other request. A job with `--from-archive A --archive A` took its archive.

**Cause.** The leader began no write before the previous one had ended, and the client's timeout is longer than the [heartbeat's](../archive-heartbeat.md) 20 s.

**Fix.** Up to three writes to an object store may be pending. Other stores get one at a time, because they would share a partial file. The same run then wrote every 5 s, and the import exited 2.

**Test.** `test_request_without_a_reply_does_not_stop_the_heartbeat` in `tests/cluster/tools/test_archive_owner.py`.
