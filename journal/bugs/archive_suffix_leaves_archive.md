# A record could name a file outside its archive

**Found by** a model that read the code. `archive_suffix` became part of a path unchecked.

**Cause.** Nothing validated it.

**Fix.** `Archive.read_record` refuses a suffix that is not the id of a copy.

**Test.** `tests/cluster/tools/test_archive_writers.py`: `test_record_cannot_name_a_file_outside_the_archive`. There is no
script.

**Cost.** None.
