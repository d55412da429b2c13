# `terminate()` on a child that was just forked restarted the rank's agent

**Found by** the signals tester, a model, also in 0.3.0. A job that did it 100 times failed.

**Cause.** Until its fork handler had run, the child had the worker's SIGTERM handler, which signals the agent. A still earlier
signal was lost.

**Fix.** The forking thread blocks SIGTERM during the fork. Both processes then get its previous mask back.

**Test.** `tests/unit/worker/test_forked_signals.py`. The script holds. **Cost.** Two system calls for each fork.
