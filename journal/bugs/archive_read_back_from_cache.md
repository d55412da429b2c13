# With `simplecache::`, a read of an archive could come from the local cache

**Found by** a lead of the fixes' authors, models. A file that had changed in a `memory://` store still read as intact. A second lead also showed:
a path with `[` could not be written, and one with `*` was written elsewhere.

**Cause.** Reads went through fsspec's cache layers. fsspec's generic `mv` expands glob characters.

**Fix.** Only writes use the cache layers. A backend without its own `mv` copies and deletes the one file.

**Test.** The last two tests of `tests/unit/parts/test_external_directory.py`.

**Cost.** A cache in the URL no longer saves a second download.
