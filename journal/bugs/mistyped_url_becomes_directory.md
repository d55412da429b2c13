# A store's URL silently became a directory below the working directory

**Found by** the tester of guards, a model. `--archive s3:/bucket/a`, `export` to it, and `--dir s3://bucket/b` exited 0 with the data in `./s3:`.

**Cause.** Any text without `://` was a local path, and `pathlib` removes one slash.

**Fix.** Every destination whose first component ends in a colon, or starts with an object store's protocol and a colon, is refused. So is a `--dir`
or `--output` that starts with an unexpanded `~`: expanding it would start a new job beside one that 0.5.0 put in `./~`.

**Test.** `tests/cluster/tools/test_refusals.py`.

**Cost.** Such a directory needs its full path.
