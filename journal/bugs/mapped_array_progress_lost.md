# A recovery silently reset a writable `numpy.memmap`

**Found by** a tester of the known client reports, a model. A count was 20 for 30.

**Cause.** Mapped files were never read.

**Fix.** Naming each written mapping would refuse a job that writes its output there and opens it again with `r+`.
So a file that the process has written before the loop is hashed by block, without its holes, until a snapshot finds
a changed block. The snapshot stores that block's initial digest, and a resume is refused if the block has it again.

**Repeated steps.** A file that survives keeps their writes, so `r+` with `+=` counted twice. No digest of the file can refuse only that:
`counts[step] += 1` and `counts[step] = 1` leave the same bytes at each snapshot and at the resume, and the second is how jobs
write their output. Undoing the writes would save a variable.

A prototype stored the whole file's digest at each snapshot, and refused a resume with another. It refused the job with `+=`, and
also one with `output[step] = 1` that is exact today, so it was dropped.

**Second fix.** The first snapshot after a write names `counts<writes>`, and the job lists that name if it only assigns. The suffix keeps the check for `w+`,
which listing the variable would turn off. A mapping that no step writes is not named, although `r+` is NumPy's default mode. Older files beyond 4 MiB in all
are compared by their modification time, which tmpfs does not update for a page that was first read.
The first limit was for each file, and a tester, a model, showed that it read a whole corpus of small shards at each snapshot. Nor is a file that gets other initial contents in each process covered.
`test_repeated_step_adds_once_to_a_mapped_file` in `test_known_issues.py` shows it. A job that assigns its output to a mapping needs the new name.

**Test.** The two `test_mapped_...` tests in `tests/unit/state/test_hidden_progress.py`. The script holds once its
harness takes the refusal's text, `no checkpoint holds the value of`, for a report.

**Cost.** A new file that the loop only reads is hashed at each snapshot until it is listed; not measured.
A scratch file that each step overwrites must be listed too, or a resume is refused.

**Attempt for tmpfs.** [Hashing every mapped file](../experiments/state_attempts.py) reads a constant corpus whole at each snapshot.
`test_write_to_a_large_mapped_file_that_keeps_its_time_is_named` is expected to fail.
