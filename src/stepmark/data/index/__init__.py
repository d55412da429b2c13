"""The shard index, and the collective that builds it."""
