# Idle connections without the token made the job's own code fail

**Found by** the operations tester, a model. With `ulimit -n 1024`, 1,100 silent connections to each agent's port used up the
worker's descriptors, and the job's `open` failed 11 times in 100 s.

**Cause.** The exchange listener, the fragment server and the coordinator accepted every connection at once. Only the 10 s
handshake timeout bounded their number.

**Fix.** All three use `HandshakeLimiter` (`transport/admission.py`). Pending handshakes hold at most a quarter of the descriptor
limit, and number at most 4,096. Further connections wait in the kernel's backlog. At the limit, a handshake older than 0.25 s is
closed, so that silent connections cannot keep a client with the token out. Only to stop accepting would have done that for
10 s for each 128 connections.

**Test.** `tests/unit/transport/test_admission.py`. The script holds: no failure in 100 s.

**Cost.** One `dup` for each accepted connection; not measured. Someone who keeps reconnecting still delays new connections:
by about 2 s with 1,100 connections and `ulimit -n 1024` (computed). `stepmark metrics --port` has no limit; it is a separate
process, so it cannot affect the job.
