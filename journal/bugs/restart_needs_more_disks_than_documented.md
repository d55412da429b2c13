Status: open

# After a shrink to three voters, a restart with 4 of 5 disks needs an operator

**Found by** the tester of known cluster faults, a model. D and E were away until they lost their votes. After a power loss they returned, C did
not, and the job asked for `--accept-bare-majority`. No data is lost.

**Why no fix is possible.** With D and E away, the job reports `redundancy` 1, so A and C must commit without B. Compare two histories:

1. All crash at version V, and C is lost.
2. B crashes at V. A and C commit more. C is lost, and A returns with its image of V.

A, B, D and E hold the same bytes in both, so a rule that resumes in the first loses commits in the second. Keeping five voters avoids this, but A, B
and C are then a bare majority: the restart of one storage process, or a third loss, ends all commits while D and E stay away (../voters.md).
