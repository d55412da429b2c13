"""When checkpoints are taken, where their fragments go, and how they are committed."""
