"""Copies a checkpoint off the cluster: as safetensors, or as an archive to resume from."""
