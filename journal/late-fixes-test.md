# The last fixes of exports, rollbacks and failovers

A tester, a model, read the fixes of [the network test](network-test.md) and [the flaky tests](flaky-tests.md), and ran real commands.

| Test | Result |
|---|---|
| `export`, `archive` and `load_state` of an archive: after a stop, a rollback to the newest step, a named copy of a discarded step, a resume to a lower step, and a second rollback | Only the discarded newest step was refused. |
| Three losses of the leader's machine, one with its coordinator 0.3 s ahead | Three `failure` events |
| An export that is cut off at its manifest, with and without a successor | [A bug](bugs/export_retry_ignores_claim.md), now fixed |
| `rollback --timeout 5` with a silent store | [A bug](bugs/rollback_ignores_timeout.md), now fixed |
| A launcher that is paused until all others have exited | [A bug](bugs/late_launcher_denies_checkpoint.md), now fixed |
| `next` of a `filter` that skips the first step | [Newly refused](bugs/collected_range.md), now fixed |

The late record, the storage node's check of the lease, and the lost time of a failover were only read. No fault showed.

## Leads

- By reading, a revocation that the store delays by over 4 s, while the paused holder renews twice, is noticed only when that holder publishes.
- By reading, a lost leader's machine that returns during the same recovery and is lost again gets no second `failure` event.
