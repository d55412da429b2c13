Status: open

# SIGTERM to all five machines within 3 s leaves three voters

**Found by** the tester of the fleet's fixes, a model. It is a regression: 0.5.0 returned to five voters just after the outcome.

**Symptom.** Three of five machines had `--agents 0`, and got SIGTERM 3 s after the other two. The job stopped with three voters, and said so.
After the loss of two of those, the three intact disks waited for a quorum, also with `--accept-bare-majority`.

**Cause.** By reading: no agent remains, so `Drains._choose_plan` makes a full evacuation, which removes votes after two heartbeats. Nothing returns
them once all machines have a notice.

**Test.** `tests/known_bugs/fleet/spread_sigterm_removes_votes.py`, an expected failure. No fix has been tried.
