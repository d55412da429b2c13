"""Reads a job's status, output and checkpoints. Readers start no generation."""
