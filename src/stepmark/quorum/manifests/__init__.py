"""The immutable files that hold the checkpoints and the output of a control record."""
