"""Consistent checkpoints and bit-exact restarts for lockstep multi-worker jobs."""
