# The last rank of a step

The replays and the measurement are in `experiments/step_tail/`.
