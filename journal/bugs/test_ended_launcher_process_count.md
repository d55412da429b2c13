# `test_ended_launcher_leaves_nothing_behind` failed under load

**Found by** a run of the suite at a load of 100: it counted 10 processes, and expected 8.

**Cause.** The test was wrong. Each of the two agents starts a standby one second after the first step, so 8 held only if the
first commit took less than that.

**Fix.** The test waits for exactly 10 processes. It now also checks that the standbys end with the launcher.
