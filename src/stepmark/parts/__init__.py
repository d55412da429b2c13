"""Digests, erasure coding and transfer of stored objects."""
