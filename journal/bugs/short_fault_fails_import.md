# A fault of a few seconds on one machine failed a `--from-archive` launch

**Found by** the core tester, a model. One worker could not reach the storage nodes for 10 s, and all five machines exited with
`cannot import the archive`.

**Cause.** Every error of an import counted toward its limit of three, and the three tries took 5 s.

**Fix.** The agent reports whether the archive's file was missing or damaged, and nothing else counts. Any other error is retried on
another agent, and shows in the status. See [full_disk_fails_import.md](full_disk_fails_import.md). The delay between the tries of
any rewrite is now at most 53 s, and was 213 s.

**Test.** `test_fault_of_the_cluster_or_the_store_never_fails_the_job` fails if every error counts. The script holds.

**Cost.** An import that no agent can do, as when all disks are full, waits and names the error instead of failing.
