"""A job whose last rank adds instances of a library's class to its state."""

import uuid
from pathlib import Path


def train(worker):
    """The directory in worker.args has the number of steps, and may have a secret to raise."""
    directory, state = Path(worker.args[0]), {}
    compute_hash = uuid.UUID.__hash__

    def record_hash(value):
        (directory / "hashed").touch()
        return compute_hash(value)

    uuid.UUID.__hash__ = record_hash
    for step in worker.steps(state, range(int((directory / "step_count").read_text()))):
        if worker.rank == worker.world_size - 1:
            state[uuid.UUID(int=step)] = step
            worker.emit(f"{sum(key.int for key in state)}\n".encode())
        if step == 5 and worker.rank == 0 and (directory / "secret").exists():
            raise PermissionError(f"{(directory / 'secret').read_text()} was refused")
