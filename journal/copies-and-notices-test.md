# A test of the last fixes of copies, rollbacks, notices, exports and Slurm

A model read six fixes, and ran each case once on real processes, unless the row says otherwise. Archives were directories, and Slurm's commands were stand-ins.

| Case | Result |
|---|---|
| Three machines move to new disks while the job runs. Their directories are then restored from a backup. | [Refused, and now fixed](bugs/restored_backup_counts_old_disks.md) |
| The same with that fix, and with a second move, or a copy beside the originals. A copy with a lagging original. | The restore and the move resume. Both copies are refused. |
| `rollback` twice without its archive, and once with it: after a stop, a refused launch, a refused `--archive`, an export, an import, a rename, a launch that runs no step, or a launch of 0.5.0 | It exits 75, 75 and 0, and the archive has the note. |
| The same after steps without the archive | It only warns, [as listed](bugs/rollback_accepts_absent_mount.md). |
| `export` and `archive` of 12 ranks fill their disk, and are repeated | They exit 1 and then 0, and the exports are equal byte for byte. |
| `export --overwrite` from an archive with a damaged part | It names the part, and keeps the earlier export. |
| The scripts of both Slurm bugs, of the absent mount, and of the first object's fraction | They hold. |
| A notice late in an upload of deltas (four runs) | [The upload aborts](bugs/notice_discards_delta_upload.md), also before the fix of the fraction. |

The fix of the steal time was only read. Jobs ran with it on loopback and on other addresses.

## Leads

- The sent fraction counts a later small delta in full. The abort above hid whether that replaces an upload that is past its half.
- With a link of 7 Mbit/s and a queue of 3 s, an upload's first attempt aborted because all holders timed out. Its retry committed.
- One run with a link of 2 Mbit/s and that queue committed no upload within a notice that should have sufficed. It was not repeated.
