# `export` failed on a bucket that allows only listing and writing

**Found by** the tester of these fixes, a model. Release 0.5.0 succeeded.

**Cause.** The command read its [claim](../destination-claims.md) before each write.

**Fix.** A renewal changes the file's size, which a listing shows. The holder lists only if its renewal is overdue.

**Test.** `test_export_needs_no_permission_to_read`.

**Cost.** None.
