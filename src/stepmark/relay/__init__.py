"""Carries the messages of a machine's agents and storage node over one connection."""
