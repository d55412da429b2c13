"""Compares runs of the user's job with and without injected faults."""
