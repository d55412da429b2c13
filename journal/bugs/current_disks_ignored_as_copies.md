# With one old image, the only current disks were ignored as copies

**Found by** the cluster tester, a model, as a regression of the fix in copied_job_disk_destroys_job.md. Two of five machines
were away while the job shrank, stopped and resumed. With them and one old image, the job waited, and advised to empty the
two current disks.

**Cause.** Any later launch was taken to show that the old record's voters had restarted at that record. But the old launch
had gone on with a bare majority.

**Fix.** The later launch must follow the record directly: none of the record's launchers has written more than its
successor. The message now says to keep the directory.

**Test.** `test_later_launch_on_fewer_voters_is_not_taken_for_a_copy` in `tests/simulation/test_copied_disk_scenarios.py`.
The script holds.

**Cost.** The proof can still be wrong
if the leader died at that very record, its successor was a new launcher, and the old image is as old.
