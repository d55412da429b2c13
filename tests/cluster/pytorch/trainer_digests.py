"""Shared by trainer_jobs.py and its tests."""

import hashlib


def compute_digest(model):
    tensors = [tensor.numpy().tobytes() for _, tensor in sorted(model.state_dict().items())]
    return hashlib.sha256(b"".join(tensors)).hexdigest()
