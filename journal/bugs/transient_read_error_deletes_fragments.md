# A temporary read error deleted intact data

**Found by** the storage tester, a model. One resume got `EIO` on its reads. Every node unlinked its fragment of the newest
checkpoint, or overwrote `control` with a new identity, and no later resume worked.

**Cause.** `convert_media_errors` turned `EIO` into `CorruptionError`, which every caller took as proof of a loss.

**Fix.** That function is gone. Only a missing file or a wrong checksum is a loss. After any other error the fragment is
*unreadable*: it starts a repair, is read again twice in a failure timeout, and is deleted only by the commit that replaces it.
Readers and commit checks call such data unavailable. A node that cannot read `control` reports nothing and retries
(`storage/startup.py`). It renames the file and joins as new once a leader has had a quorum for three failure timeouts.

A read may also return too few or wrong bytes without an error. So a fragment that fails its checksum counts as lost, but is only
renamed, and the node's next process checks it again.

An error in the middle of a fragment used to send a refusal into the data stream, where a small fragment then failed its checksum
and counted as lost. The node now closes the connection.

**Tests.** `tests/unit/storage/test_read_errors.py`, the first three tests of `tests/simulation/test_disk_scenarios.py`, and
`test_node_that_cannot_read_its_control_file_is_replaced`. The unit and simulator tests fail if a read error discards the
fragment or replaces the identity. The script holds, also with `--files control`.

**Cost.** If more disks than the parity have permanent bad sectors in one object, the job waits with `is on unavailable storage
nodes` instead of failing. A node with a permanently unreadable `control` rejoins 15 s later than before (by design, not measured).
