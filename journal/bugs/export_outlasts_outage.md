# An export took three minutes to fail in an outage of its store

**Found by** the tester of the operator's tools, a model, with SeaweedFS behind a proxy that closed every connection from the export's first file on.
The manual promises retries for about a minute. The command took 170 s at bc3e87d5, and over 185 s with the [check before each retry](export_retry_ignores_claim.md). `archive` took 89 s.

**Cause.** The cleanup deletes without retries, but first checks its claim, and that listing was retried for another minute.

**Fix.** The cleanup begins with a listing without retries. The same case now takes 110 s on a loaded machine, which includes 15 s for a renewal in flight.

**Test.** `test_failed_export_does_not_retry_its_cleanup_in_an_outage` in `tests/cluster/tools/test_destination_claims.py`.

**Cost.** One more listing in a failed export. If that fails, its files stay until the next overwrite, as after a failed deletion.
