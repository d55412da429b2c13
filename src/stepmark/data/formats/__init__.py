"""The datasets that are stored in shard files, one module for each file format."""
