# Four faults of slow, full or failing disks never healed

**Found by** leads of the fixes' authors, models. Each showed in the test below, and none was tried on a real disk.

| Fault | Cause and fix | Test |
|---|---|---|
| A job was never created if a sync took longer than the failure timeout. | The creation restarted after that timeout. It now restarts only if a founding node is gone, has a disk error, or has joined another job. | `test_creation_waits_for_a_slow_sync` |
| One failed delete kept the commit's other retired fragments until a restart. | The loop ended at the error. It goes on, and the next commit tries again. | `test_failed_delete_keeps_no_other_fragment_and_is_retried` |
| A storage process could not restart on a full disk. | It created its staging directory before it deleted the last one. It deletes first. Another writer may still take that block, and the process then restarts until there is room. | `test_restart_on_a_full_disk_reuses_the_space_of_the_last_staging_directory` |
| A witness whose directory failed at its start never ran. | The error was only logged. The start is repeated after each failure timeout. | `test_witness_starts_once_its_disk_has_room` |

**Cost.** None.
