# One foreign directory made readers follow another run

**Found by** the storage tester, a model. `output` printed the other run's output.

**Cause.** The highest version of any file won, whatever its job id.

**Fix.** Readers use the job id of most directories. They also ignore a directory whose commit would need more than one old
image among the others, and name both kinds. With three nodes, a continued copy of the same job looks like one old image, and
is followed. Fragments are found by node id, not by directory name.

**Test.** `tests/unit/reader/test_stored_status.py`: `test_directory_of_another_job_or_of_a_continued_copy_is_ignored` and
`test_fragments_are_found_after_directories_were_exchanged`. The script holds.

**Cost.** A few more reads of the control files.
