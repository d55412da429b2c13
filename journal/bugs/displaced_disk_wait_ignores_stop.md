# The wait for a displaced disk ignored a stop and a notice

- **Found by** the coordinator's tester, a model, by reading. The next tester showed it on real processes.
- **Symptom.** A job restarted without its fragments and with `--failure-timeout 60`. `stop` took 46 s, and exited 1.
- **Cause.** While the leader [postpones that failure](clone_displaces_original.md), it writes no record and moves no data.
- **Fix.** A stop, or SIGTERM to all machines, ends the launch as stopped. A notice whose data can move ends the wait, and the launch fails. `stop` now took 0.6 s.
- **Test.** `test_stop_or_notice_ends_the_wait_for_a_displaced_original`.
- **Cost.** After such a notice, an original that starts late is tried only by the next launch.
