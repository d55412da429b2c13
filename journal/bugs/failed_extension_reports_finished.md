# A failed extension showed as finished

**Found by** the archive tester, a model. `status` said `finished` after the new launch had exited 1.

**Cause.** Only a commit cleared `finished`, and the status preferred it to the outcome.

**Fix.** A new launch clears it, and the outcome comes first. The first commit of a launch is archived at once, which
replaces the previous outcome there.

**Test.** `tests/unit/reader/test_stored_status.py` (`test_failure_after_a_finished_launch_is_shown`) and two tests of a new
launch in `tests/simulation/test_archive_integrity.py`. The script holds.

**Cost.** One more copy for each resume. A refused launch of a finished job shows as `failed` until the job is run again.
