# A worker that hung in its import was never replaced

**Found by** the recovery tester, a model. A restarted agent's worker blocked once in module-level code. After 420 s the job was still
`recovering`, without a message.

**Cause.** Only a group of ranks has a failure detector, and no group forms before the workers have imported the job.

**Fix.** The agent restarts an import that has used no CPU for 5 minutes, or has run for 30. Each restart multiplies both by 4, so a
slow import ends. After 12 failure timeouts the status is `waiting`, and names the machines.

**Tests.** `test_import_that_hangs_once_is_named_and_repeated` in the simulator fails without it, and
`test_import_that_always_takes_longer_than_its_timeout_ends` covers the backoff. The script holds.

**Cost.** An import that rightly waits for over 5 minutes runs twice. One of over a minute shows as `waiting`.
