# Fragments that could not be opened counted as redundancy

**Found by** the tester of known cluster faults, a model. With `EPERM` on the fragments of two machines, `status` showed
redundancy 2 and `verify` 0, and nothing was rebuilt.

**Cause.** The scrub and the commit check only logged an `OSError` that was no media error.

**Fix.** Every failed read marks the fragment as unreadable, whatever the error number, and the node reports its key. See
[transient_read_error_deletes_fragments.md](transient_read_error_deletes_fragments.md).

**Tests.** `test_unreadable_fragments_are_rebuilt_and_deleted_only_afterwards` in the simulator, and
`test_download_succeeds_after_read_errors` with `EIO`, `ESTALE` and `EPERM`. Both fail if the mark is left out. The script holds.

**Cost.** A short shortage of descriptors may now start a repair that was not needed. The mark is in memory: after a restart of
the node, the fragment counts again until the next read or scrub.
