# SIGTERM did not end a launcher whose `--dir` hangs

**Found by** a tester of signals, a model.

**Cause.** The launcher's main thread read the lease each second, and waited for the lease's renewal at its exit.

**Fix.** A thread reads the lease. While that hangs, the launcher goes on, but starts no node with a vote, which could fence the lease's next holder.
The exit waits 3 s for the release.

**Test.** `test_sigterm_ends_a_launcher_whose_directory_hangs`, in which only the lease hangs.

**Cost.** After a release that has timed out, another host waits 10 s for the lease.

**Left.** The kernel ends no process that is inside a write to a frozen file system.
