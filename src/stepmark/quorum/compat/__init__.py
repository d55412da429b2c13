"""Reads what releases 0.1.0 to 0.4.0 stored, in formats 1 to 4."""
