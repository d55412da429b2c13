"""Starts and supervises the nodes of one machine."""
