# Two forms of a local archive path gave a traceback or another location

**Found by** a tester, a model. `--archive '~nosuchuser/x'` ended with a traceback, as did every reader. `--archive simplecache::/mnt/archive` exited 0,
with the archive in a directory named `simplecache::` below the working directory.

**Cause.** `Path.expanduser` raises `RuntimeError`. Any text without `://` is a local path, whereas fsspec also accepts a chain that ends in a plain path.

**Fix.** Both are usage errors, the second only for a destination. Other paths with `::` stay local.

**Tests.** `test_home_directory_of_an_unknown_user_is_refused` and `test_chain_without_a_protocol_is_refused_as_a_destination`.

**Cost.** A relative destination that starts with a cache's name and `::` needs `./`.
