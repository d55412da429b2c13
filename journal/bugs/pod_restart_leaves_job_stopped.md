# A restart of all pods could leave the job stopped

**Found by** the operations tester, a model, in 3 of 3 runs of up to 10 restarts.

**Cause.** With `--keep-serving`, a command that got SIGTERM exited as soon as it saw the outcome. A machine that missed the
outcome kept sending its drain, and so stopped the next launch.

**Fix.** If the leader's command got SIGTERM, the commands wait until no agent of the ended launch is left, for up to 30 s. That
leader reports the outcome only for its own launch, so a pod that has restarted meanwhile waits instead of serving.

**Test.** `tests/cluster/acceptance/test_whole_termination.py`. The script holds.

**Cost.** The machines with a coordinator exit at least 4 s later.
