"""The coordinator: assigns ranks, commits checkpoints and detects failures."""
