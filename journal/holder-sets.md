# Sets of holders

`experiments/holder_sets.py` **simulates** a job's history with the leader's placement code. With 32+8 in disjoint groups, a
random 5% of 537 and 1,000 machines destroyed a retained object in 0.11% and 0.25% of 40,000 draws, and no 32 neighbours did.
