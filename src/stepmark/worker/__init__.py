"""The worker process: runs the user's function, and rolls it back in place."""
