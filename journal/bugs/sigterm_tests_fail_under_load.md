Status: fixed

# Two tests of SIGTERM fail now and then

**Found by** CI, which refused a submission for the first. A developer, a model, reproduced both. The product is unchanged, as both tests were wrong.

## A launcher whose directory hangs

**Symptom.** In `test_sigterm_ends_a_launcher_whose_directory_hangs`, the launcher had not exited 10 s after SIGTERM.

**Cause.** The limit included the job's ordinary stop, whose time depends on the host. These are 48 runs, 8 at once, on 19 cores with a load average of 67 to 180:

| Phase | Typical | Slowest run |
|---|---|---|
| The commits in progress and the last one, until the outcome | 1.9 s | 8.7 s |
| The exit of the nodes | 1.0 s | 2.6 s |
| `DirectoryLease.close`, which waits 3 s, and the interpreter's exit | 3.4 s | 3.5 s |

Each run exited 75. No race can block the exit: both readers of the lease are blocked before the signal, the supervisor does not wait again for a pending check, and `close` has a timeout.

**Fix.** The 10 s now count only the time in which no thread of the launcher or of a descendant is runnable or waits for a disk.
At a load average of about 270, 14 of 40 runs took over 10 s (up to 15.0 s). All 40 pass, with at most 3.8 s of idle time.

**Test.** It fails if `RELEASE_TIMEOUT_SECONDS` is 12, and if the main thread checks the lease.

**Rejected.** `close` could skip its wait after a renewal that is already blocked. That saves 3 s, and the slowest run would still take 11.8 s.

## SIGTERM to three machines

**Symptom.** In `test_machines_show_their_setup_in_the_archive[True]`, two machines waited for the leader for 90 s after the third had left.

**Cause.** The test held the only rank in a step until it had counted three status lines with `SIGTERM`. If the leader sees the notice of a machine without a rank first,
it can release that machine in less than the 2 s between two status lines. That machine then prints no such line. The other two rightly waited for the step that the test held.
They exit 75 once it ends, with the last checkpoint in the archive, and the job resumes.

**Fix.** The test waits until each machine has printed that line or has exited.

**Test.** With one machine's SIGTERM 0.15 s before the others', 5 of 24 runs had only two such lines. All 24 pass.
