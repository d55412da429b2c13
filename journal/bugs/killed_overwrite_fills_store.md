# A terminated `archive --overwrite` left objects that made later ones fail

**Found by** the tester of the archive fixes, a model. With room for 2.4 archives, each retry failed with `No space left on device`. The earlier
archive stayed intact.

**Cause.** Each overwrite has [its own object names](concurrent_overwrites_destroy_archive.md), and deleted older objects only after its record.
Without a lock, the objects of a killed command looked like those of a running one.

**Fix.** SIGTERM raises, so the command deletes its objects. After SIGKILL, the next command waits for the [claim](../destination-claims.md) to
expire, and deletes the objects that no record names before it copies.

**Test.** `test_signaled_overwrite_leaves_no_objects`. No killed process can delete a file, so its SIGKILL case is followed by a second command that
never writes its record.

**Cost.** After SIGTERM, the command first completes the ranks that it is copying, [for at most 20 s](archive_ignores_sigterm_on_hung_store.md). After
SIGKILL, the next one waits 15 s.
