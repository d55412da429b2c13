# A whole restart without a minority of the disks

## Problem

After every node has restarted, any one disk may be an old image. A bare majority, 2 of 3 or 3 of 5, shares only one
node with the majority that made the last commit, so the job stopped for `--accept-bare-majority`.

## What cannot be done

Take three machines A, B and C, each with one disk for all of its roles.

1. All crash at version V. A is wiped.
2. C crashes at V. A and B commit more. A is wiped, and B returns with its image of V.

B and C hold the same bytes in both histories, whatever agents and coordinators write there. So a rule that resumes
in the first loses reported commits in the second. Either A and B may not commit without C, or old images are not
tolerated, or an operator decides. The same holds for 2 of 5. A cluster in which every machine is a voter therefore
still needs an operator after a crash.

## Options

| Option | Verdict |
|---|---|
| Agents and coordinators note each commit that they hear of | Unsafe. The note follows the report, and a coordinator that is missing at the restart may have led. |
| Every commit needs `n - majority + 2` voters | 3 nodes would not survive the loss of one, nor 5 the loss of two. |
| The ranks' agents show that no step ran without them | A new machine may have taken the rank, and may be missing too. |
| Witnesses on other disks | Chosen |
| A mark of an orderly shutdown | Chosen |

## Witnesses

A witness is a storage node's acceptor without fragments, inside a coordinator or an agent. It runs only where there
is no storage node, so a witness and a voter never share a disk. In a local run each node counts as a machine, and each
coordinator has a witness. The record names up to three, and they change through the joint membership.

A set of nodes is a quorum, for elections and commits alike, if it has

1. `n - majority + 2` voters, or
2. a majority of confirmed voters, and one witness if any is named and no member is known to be wiped, or
3. a majority of voters, and every witness, of which there is at least one.

**Invariant: a quorum shares with each earlier one a confirmed voter, or two nodes on different disks.** Every quorum
has a majority of the voters. So kind 1 shares two voters with any other, and kind 2 shares a confirmed voter. Kind 3
shares two voters with kind 1, and a voter and a witness with kinds 2 and 3. A confirmed node is current, and at most
one of two disks is old, so some shared node remembers the earlier promise or commit. That is all that Paxos needs.
`test_quorum_rule.py` checks every pair for up to 5 voters and 3 witnesses.

The evidence is synced before a commit is reported because it is part of the commit. Readers of a run directory apply
the same rule to its files. Elections need a witness too: my first design asked for one only in commits, but a
write-back need not commit to win a later election.

While all voters answer, no commit waits for a witness. The price is in kind 2: a job that has only a bare majority
and then loses every witness now waits, where it used to go on. That takes 2 machines with 3 voters, and 3 with 5.
More than 5 voters name no witness, because they restart without two disks anyway.

That wait cannot be removed while the missing members are only silent: the first section's argument applies, with C
and the witnesses as one machine. It ends once any member is known to be wiped, because a new identity runs under its
name. A later quorum without that member's disk has two voters in common with every majority. One with that disk has
its one old image already, so the voter that it shares is current. `test_quorum_rule.py` checks this too.

## The shutdown mark

A confirmed storage node that exits in order syncs the version that it has accepted. Suppose that a majority shows
the mark V and still holds V. Even an old image is a true past state, so each of these processes really ended with V.
Their successors start unconfirmed, and only a commit above V confirms them. So the first such commit was of kind 1,
or of kind 3 with every witness, and is on two of the disks that are present. One of them would show it. Such a
majority therefore counts as confirmed, for one election and its write-back.

That write-back is itself a commit of a bare majority, which needs two more conditions:

- Every other voter must be known to be wiped: a new identity runs under its name. Otherwise A and B could resume
  without C, and later C and B's old image without A. A replaced disk that returns counts as the one old image, and
  so does one that an operator declared gone with `--accept-bare-majority`.
- An unconfirmed process leaves no mark. Otherwise an old image would get one by being started and stopped.

Each condition, and each half of the witness rule, has a planted bug that its scenario catches.

## Results

Simulated runs that needed an operator, from `python -m journal.experiments.restart_evidence VARIANT SEEDS PROCESSES`:

| Evidence | Of 2,000 | Of 10,000 |
|---|---|---|
| None | 217 | 1,134 |
| The shutdown mark | 209 | |
| Witnesses | 127 | |
| Both | 126 | 637 |
| Both, with a majority of the witnesses in kinds 2 and 3 | 120 | |

The mark gains little here, because the simulator wipes disks while the job runs. It is for a job that a scheduler
stops and requeues. The last variant is within the noise, and makes a running job depend on more machines.

| Why 637 runs needed an operator | Runs |
|---|---|
| Every host has a storage node: the impossible case above | 435 |
| A witness was lost together with the minority | 131 |
| No witness was named: the job had just begun, or had more than 5 voters | 51 |
| Every witness was lost while a bare majority ran, without a restart | 20 |

The last row is new. 18 of its runs have a single witness, so I tried doing without one: in the 452 such runs, that
raised the count from 38 to 91. Both tables precede the exception for a wiped member. On a later simulator, in the
same 452 runs, it lowered the last row from 25 to 3 and the total from 48 to 29, with no violation.

One seed of the first 10,000 found a liveness bug. A coordinator uses only a few of the witnesses that hold no job,
and left out a named one whose disk was an image from before the job.
