# A large rack that was destroyed while the other was away lost the job

**Found by** a model, as the cost of restart_hangs_after_rack_loss.md. Racks A, B and C have 2, 2 and 1 storage nodes. A is cut off for
more than 3 T and loses its votes. B is destroyed, A returns, and the job fails with `a majority of storage nodes lost their data`.

**No quorum rule survives both histories.** While A is silent, the job cannot know whether A will return. To survive the destruction of
A and then C, B alone must be a quorum. To survive that of B, A and C must be one. These two share no node.

| Option | One domain destroyed, another cut off for 15 s | Two domains destroyed | A voter restarts while a domain is away |
|---|---|---|---|
| 0.4.0: prefer more than a bare majority available | The job is lost | Continues if B remains | Continues |
| **Never give one domain half of the votes while three have intact disks** | Continues | Waits, and deletes nothing | Waits for the domain or for `--accept-bare-majority` |

**Wrong guess.** 0.4.0 treated the two losses as equally bad, and let the restart decide. They are not equal: only the first history is
within "timeouts affect only progress", and a pause is permitted.

**Fix.** `compute_safety` ranks `after_return > 0` before `surplus > 0`.

**Tests.** In `tests/simulation/test_voter_scenarios.py`: each cell of the chosen row, and 800 random sequences of absences in which no
domain gets half of the votes.
