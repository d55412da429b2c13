"""The job's variables outside the state."""
