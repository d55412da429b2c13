# The archive kept a gap although the cluster had the output again

**Found by** the voters tester, a model. After `--accept-lost-output`, the operator restored the fragments from a backup. The job finished with exit
code 0, and its archive lacked that output.

**Cause.** A copy kept every archived segment, gaps included.

**Fix.** A copy writes the output again from the first gap that the cluster can serve. If the cluster lacks a later file of the archive, the gap stays,
because a copy replaces all segments from one offset on.

**Test.** `test_gap_is_filled_once_the_cluster_has_the_output_again` in `tests/simulation/test_archive_integrity.py`. The script holds.

**Cost.** One more upload of that rank's later output.
