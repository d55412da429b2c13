"""Copies checkpoints to the job's archive while the job runs."""
