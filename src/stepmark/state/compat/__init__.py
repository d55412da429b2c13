"""Reads and checks the snapshots of earlier state formats."""
