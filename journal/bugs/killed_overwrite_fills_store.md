Status: open for SIGKILL and crashes.

# A terminated `archive --overwrite` left objects that made later ones fail

**Found by** the tester of the archive fixes, a model. With room for 2.4 archives, each retry failed with `No space left on device`. The earlier
archive stayed intact. Release 0.3.0 passes if the retry copies the same checkpoint.

**Cause.** Each overwrite has [its own object names](concurrent_overwrites_destroy_archive.md), and deletes older objects only after its record.

**Fix.** SIGTERM now raises, so the command deletes its objects, as it does after SIGINT or an error.

**Why the rest stays.** Without a lock, the objects of a killed command look like those of a running one. Deleting them before the copy
would bring back the earlier bug, which lost data.

**Test.** `test_signaled_overwrite_leaves_no_objects`, whose SIGKILL case is expected to fail.

**Cost.** After SIGTERM, the command first completes the ranks that it is copying, [for at most 20 s](archive_ignores_sigterm_on_hung_store.md).
