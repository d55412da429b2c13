# The backoff after a failed election

## Problem

Five candidates on a network with 10% loss and delays of up to 0.3 s must elect a leader by generation 6. When one
of that test's 8 seeds failed, its bound was raised to 10. Seed 1 then needed exactly 10.

Its trace shows the cause. A candidate's backoff grew only with its own losses, so after each failed election other
candidates started with little or none. Its limit of 7 retry intervals, 1.4 s there, was also about two round trips for five candidates.

## Options

Simulated, seeds 0 to 399, from the leader's power loss to the next generation. F is the highest promised generation
minus the record's, so every candidate counts every failed election.

| Largest backoff, in retry intervals | Seeds above generation 6 | Highest | Mean (s) | 99th percentile (s) | Longest (s) |
|---|---|---|---|---|---|
| 2^min(own losses, 3) - 1 (0.2.0) | 8 | 10 | 3.51 | 6.67 | 11.12 |
| 2^min(F, 3) - 1 | 3 | 8 | 3.57 | 7.00 | 8.85 |
| 2^min(F, 5) - 1 | 4 | 7 | 3.59 | 8.08 | 9.71 |
| **4^min(F, 2) - 1** | 0 | 6 | 3.68 | 7.58 | 9.05 |

The last one needs no counter, and costs 0.17 s on average. The first election has no backoff, as before. A candidate that
dies during its election now delays the next by up to half of `--failure-timeout`, and two in a row by up to 2.5 times it.

The choice was checked on seeds 1,000 to 1,999: 2 needed generation 7, and none more. The test has its original
bound and seeds again. A random backoff has no strict bound, so a change that gives the simulator other draws fails
one of the 8 seeds with a probability of about 1%.
