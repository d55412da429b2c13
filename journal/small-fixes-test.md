# The last small fixes, and two leads

A tester, a model, read six fixes and followed two leads. Each find showed on real processes, and passed without its trigger.

| Subject | Result |
|---|---|
| A `rollback` past a lost manifest | [A bug](bugs/lost_manifest_rollback_has_no_note.md), now fixed |
| 8eeab6d1, vendored libraries | [A wrong result](bugs/missing_vendored_dependency_accepted.md), fixed for the imports of the set-up |
| 442d6ad8, ranks on faulty disks | [A blocked recovery](bugs/displaced_rank_gets_hung_disk.md), now fixed |
| f64ed27d and 756711d8, an interrupted update | No find by reading. Its test failed with each of [four defects](changed-tests.md#second-reading-of-the-interrupted-update-and-the-replay-of-moves). |
| d2d882c0 and a3f28022, an export's cleanup and the Slurm script | No find by reading. Only their own tests were run. |

## Seed 404045

The simulator caused more loss than the job tolerates. This is no bug of the product. The lost part had a 2+2 code, and these were its committed holders:

| Simulated time | Event | Intact holders |
|---|---|---|
| 5.4 s | A repair commits, which also moves the fragment of host 5. | 0, 6, 3, 1 |
| 8.1 s | Host 0 is wiped. | 6, 3, 1 |
| 9.5 s | Host 3 is wiped. | 6, 1 |
| 10.0 s | Host 6 is wiped, although the part has no redundancy left. | 1 |

No leader logged an event between a power cut at 6.2 s and the last wipe. `can_lose_fragments` counted the file that host 5 had not yet deleted, which no record names.
It now [also checks `checker.live_objects`](changed-tests.md#the-simulator-counts-committed-holders), and the seed passes.

## Leads

- `can_lose_fragments` and `count_unrepaired_losses` should use the committed holders. Until then, a sweep can report this false failure.
- By reading, `_avoid_links` tries the last spare first, which may have a faulty disk.
