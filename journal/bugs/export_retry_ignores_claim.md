# An export's retry replaced its successor's manifest

- **Found by** the last tester, a model, from a lead of the network tester.
- **Symptom.** An export lost its link to S3 at its manifest, and another overwrote the destination and exited 0. Once the link was back, the manifest named four deleted files.
- **Cause.** The claim was checked before and after a write, whose retries take a minute. A claim expires after 15 s.
- **Fix.** `export` and `logs --copy-to` check the claim before each retry of a write or deletion, and `archive` before each retry of its record.
  Without a competitor, the export outlasts the same outage and exits 0.
- **Test.** `test_retry_cannot_change_a_file_of_its_successor`.
- **Cost.** A listing before each retry, while the renewal is overdue.
- **Left.** The backend's own retries count as one [request in flight](../destination-claims.md#limit). Those of s3fs took under a second with closed connections, and take longer with timeouts.
  Cancelling a request whenever the renewal is overdue was rejected, because no write to a slow store would end.
