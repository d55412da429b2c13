"""The step delay and the digest that the jobs of upgrade_matrix.py share."""

import hashlib
import os
import time


def delay_step():
    """Sleep while the file `slow` exists, so that a fault precedes the job's end."""
    if os.path.exists("slow"):
        time.sleep(0.3)


def compute_digest(arrays):
    return hashlib.sha256(b"".join(array.tobytes() for array in arrays)).hexdigest()[:16]


def emit_weights(worker, step, model):
    digest = compute_digest(parameter.detach().numpy() for parameter in model.parameters())
    worker.emit(f"{step} {digest}\n".encode())
