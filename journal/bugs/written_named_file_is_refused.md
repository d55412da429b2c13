Status: open for a list of more than 32 files.

# A launch was refused because a step had written to a file that the dataset names

**Found by** the tester of the adapters, a model. A dataset named 100 label files, and a step rewrote the second. After a stop, the next launch reported another dataset.
Release 0.5.0 resumes, because it compares no files.

**Cause.** A launch digests every byte, but a snapshot looked for writes only in the sample: 32 files of a list, or 16 MiB of a mapped array.

**Fix.** A snapshot also reads the size and change time of a mapped array's file. **Cost.** One `stat` for each such array.

**Why the rest stays**, by reading. A list may have 65,000 files for each rank, too many for a `stat` in each snapshot. A launch could ignore the files that changed
before the checkpoint, but that compares a file server's clock with a rank's, and an error would accept changed data.

**Test.** `test_step_may_write_to_a_file_outside_the_sample`, of which the list is an expected failure.
