# A short notice lost the last archive copy of a resume after a crash

- **Found by** the archive's tester, a model, by reading a fix for [skewed clocks](copy_takes_running_archive.md#skewed-clocks). No release had it.
- **Symptom.** A job was killed, and resumed 25 s later. It got SIGTERM after 40 more steps, and SIGKILL 10 s later. The run was at step 197, and its archive at step 20.
  With a longer notice, the exit took 18.7 s. That of 0.5.0 took 1.1 s.
- **Cause.** Each copy watched the crashed launch's heartbeat for four failure timeouts, whatever its age.
- **Fix.** That fix is undone, so an old heartbeat has expired. Its bug needs a copy of a running job, the original's `--archive` and a skew of 15 s. This one needed a crash and a preemption.
  Comparing clocks only for a last copy was rejected by reading: launches that each crash within 20 s would still never archive.
- **Test.** `test_resume_does_not_wait_for_the_old_heartbeat_of_a_crashed_launch`.
- **Cost.** The bug with skewed clocks is open again. A resume still makes no copy until 20 s after the crash.
