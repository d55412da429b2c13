# The operator's tools under faults

A tester, a model, ran real commands against SeaweedFS and 0.5.0, on bc3e87d5 and the commits after it.

| Test | Runs | Result |
|---|---|---|
| A kill, `EIO` or `ENOSPC` at a random system call of a backup or an undo, then a resume, a rollback or 0.5.0 | 34 | The output was equal, with full redundancy. |
| A full disk during an import, a rollback, an upgrade or a refusal | 17 | Each job finished with the same output once it had room. |
| An import on five machines with kills, wipes, partitions, pauses, notices and outages. 15 began with 0.5.0, some with witnesses. | 54 (seeds 0 to 23, 101 to 130) | 53 gave the same output and all milestones. One lost two disks and restarted a third, and waited as documented. |
| Six or seven launches with milestones through a faulty proxy, with kills, rollbacks, resizes, takeovers and upgrades | 20 (seeds 0 to 8, 100 to 110) | Every archive matched its hash chain. Seven ended early, at a resize that the script had not allowed. |
| Two overwrites of one S3 destination, with slow requests, and a pause or a kill | 46 | Every archive was whole. Two exports were not: see the first lead. |
| HTML, control characters and other scripts in paths, keys, metrics, logs and exceptions | 4 jobs | The report and the text output escape them. |

It found [truncated copies in an undo](bugs/undo_keeps_truncated_copies.md), [a missing rollback note](bugs/rollback_misses_unrecorded_copy.md),
[a late manifest](bugs/late_manifest_write_breaks_export.md), [a paused copy of the logs](bugs/paused_log_copy_drops_lines.md),
[an upgrade without a backup](bugs/refused_upgrade_without_backup.md) and [crashes on text](bugs/unencodable_text_crashes_readers.md).

A false find: the first proxy dropped a request's body but delivered the reply, and SeaweedFS stored the truncated object. `archive` noticed that in its read-back, and `export`, which has none, did not.

## Leads

- In 2 of 12 pauses of an export, its successor exited 0 and then had a file with another checksum. That fits the [listed limit](destination-claims.md#limit), and a bug that [a later test](network-test.md) found.
- By reading, an existing `before-upgrade` prevents a new backup if the operator has copied its files back and run the earlier release again.
- `status --json` and `logs --json` leave U+0080 to U+009F unescaped.
- Not tried: unusual host names, and Python 3.14 or later, whose `Path.exists` hides the read errors that the undo must see.
