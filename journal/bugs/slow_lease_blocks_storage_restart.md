# A slow run directory kept a storage node from restarting

- **Found by** the network tester, a model, in [the fix for a hung directory](hung_directory_blocks_stop.md). No release had it.
- **Symptom.** While each listing of the launcher's lease took 1.8 s, a killed storage node was not restarted within 45 s. Before that fix, it took 4 s.
- **Cause.** A start waits 1 s for its check of the lease, and tries again a second later. The periodic check then took the result first, and the start began another check.
- **Fix.** The periodic check is omitted while a start is due within a second, because that start checks the lease.
- **Test.** `test_storage_node_starts_although_each_check_of_the_lease_is_slow`.
