"""Restores a rank's state from a checkpoint of another worker count. See journal/resharding.md."""
