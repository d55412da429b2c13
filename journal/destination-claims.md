# One command for each destination

## Problem

`export` listed its destination once, so two commands mixed their steps in 6 of 8 attempts. `--overwrite` deleted the manifest first, so any failure
left no export. `archive` could not tell a killed command's objects from a running one's, and two `logs --copy-to` could drop each other's lines.

## Options

All but the chosen ones were judged by reading.

| Option | Result |
|---|---|
| `flock` | No object store has it, and on NFS it may exclude only one host. |
| An exclusive create | Only some fsspec backends have it, and a killed command would block the destination for good. |
| The newest command revokes all others | Commands that overlap regularly would never finish. |
| **A claim file that its holder rewrites** | Chosen (`export/claim.py`). It needs only a consistent listing, as archives already do, and compares no clocks. |

| For an overwrite | Result |
|---|---|
| New file names for each export | The names are documented, and one checkpoint must give the same bytes. |
| Staged files, then renames | A kill among the renames leaves no valid manifest, and S3 has no rename. |
| **Publish the staged files, copy them, and publish again** | Chosen. A test checks the export after each write and deletion. |

`archive` keeps its markers. A claim can expire while its holder is paused, and those protect the record even then.

## Cost

A command makes two more writes and a few listings, and one write every 2 s. After a kill, the next one waits 15 s.
Without hard links, an overwrite of a whole state writes each file twice and reads it once. A store that forbids deletion keeps an empty file for each command.

## Limit

A claim cannot fence a request in flight. If an export is paused for over 15 s inside a write and another replaces it meanwhile, that write
may still arrive. The first command then fails, and the second's manifest has another checksum for the file. In a directory, the successor deletes the incomplete file instead.
The few files of `--weights` are still replaced one after the other.

[An experiment](experiments/conditional_export_writes.py) sent late requests with S3's `If-Match` to SeaweedFS through s3fs:

| Late request | Fenced |
|---|---|
| A small file, a streamed file, or a deletion | Yes |
| A large file through `pipe_file`, as a rank's state is written | No: s3fs does not pass the condition on |
| Any, if the successor has written the earlier bytes again | No: the ETag is the same |

So conditions would narrow the limit on S3, but not close it, and they were not shipped. By reading, each retry after a lost reply would also fail its own condition and
need a read-back, and a store that rejects the header would need a fallback. File names of its own for each export would close it, but the names are documented.
