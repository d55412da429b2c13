Status: fixed, unless no checkpoint has noticed the first write.

# A launch was refused because a step had written to a file that the dataset names

**Found by** the tester of the adapters, a model. A dataset named 100 label files, and a step rewrote the second. After a stop, the next launch reported another dataset.
Release 0.5.0 resumes, because it compares no files.

**Cause.** A launch digests every byte, but a snapshot looked for writes only in the sample: 32 files of a list, or 16 MiB of a mapped array.

**Fix.** A snapshot also reads the size and change time of a mapped array's file. **Cost.** One `stat` for each such array.

**Fix for lists.** Each snapshot reads the change times of the rank's share for 5 ms, and continues where the last one ended. The snapshot of a stop, a drain or the
loop's end takes up to 5 s. The cursor has the launch's time as `files_time`, so that a recovery also finds a write from before it. With 20,000 files and two ranks, the
resume after `--stop-at-step` was refused, and now finishes. The refusal also advised a `process_local` name with the suffix `<file content>`, and now advises the variable.

**Cost.** Those times, for a list of more than 32 files, and one optional field of the cursor. With a simulated `stat` of 4 ms on one rank, the last scan made that rank a straggler
under `--step-timeout 3` or `--failure-timeout 1`, and the job ended after one recovery. The default timeouts replaced no rank.

**Rejected**, by reading. A launch could accept the files that changed between the previous launch and its checkpoint. It would also accept a second version of the data that was
prepared meanwhile, and refuse a file that a step wrote both before and after the checkpoint.

**Why the rest stays.** A write after the checkpoint leaves the same bytes and times as an edit after the crash, and the repeated steps would read other records than their first run.
A stop misses a write if 5 s do not suffice for the rank's files, or if another rank writes only after this one's last snapshot.
It also misses a first write in the reference step, which follows its snapshot: with a write in step 10, the resume after `--stop-at-step 10` was refused.

**Tests.** `test_step_may_write_to_a_file_outside_the_sample` and `test_recovery_finds_a_write_that_the_scans_before_it_have_not_reached`.
`test_launch_accepts_a_write_before_the_last_snapshot` covers a stop and the loop's end on real processes.
`test_launch_accepts_a_first_write_that_follows_the_checkpoint` is expected to fail.
