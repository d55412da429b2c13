# Small objects moved at 3 to 10 a second

**Found by** the tester of limits, a model.

**Symptom.** A job of 4 ranks on 6 machines had 440 milestones of 32 kB parts. A notice or a loss moved 5 to 6 objects a second.

**Cause.** An agent kept its task through the read-back, the check of presence and the write of the record. Each write also rebuilt the plan, which was 46% of the leader's CPU time.

**Fix.** During a backlog, a stored object of up to 4 MiB is *detached* from its agent, which takes the next task. One write each second records all that are confirmed. The rules of the confirmation and the protocol are unchanged.

| Objects a second, **measured** in one run each on four loaded cores | Before | After |
|---|---|---|
| A notice | 5.1 | 26.5 |
| A loss | 5.9 | 20.4 |

With saturated cores, a notice gave 4.7 and 17. An agent still takes one object for each round trip to the leader, so 4,000 objects need about three minutes here. Tasks with several objects would need another protocol.

**Cost.** Such a repair commits up to a second later. A new generation repeats the detached tasks.

**Test.** `tests/simulation/test_repair_backlog_scenarios.py`. 184 random seeds of nine kinds also passed with every small task detached.
