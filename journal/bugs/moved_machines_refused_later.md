# A resume was refused for originals that the job had left behind

- **Found by** the archive's tester, a model, by reading [the refusal of copies](copy_takes_running_archive.md#a-copy-of-a-stopped-job). No release had it.
- **Symptom.** Three machines moved to other disks, one for each launch, and kept their old directories. From the second move on, every resume exited 1.
- **Cause.** An original counted for as long as it existed, also after the job had written its archive from the new directory.
- **Fix.** A launcher forgets an original whose last copy to the same URL precedes its own. The archive already refuses that one.
- **Test.** `test_machines_move_to_other_disks_one_at_a_time`.
- **Cost.** [A copy could forget an original that only lags](copy_forgets_lagging_original.md), and still can after an interrupted launch.
