"""A loop for programs that differ only in their input pipeline."""

from project.regression import emit_values


def run_checksum_loop(worker, loader):
    """Emit each batch, which is a tensor, and keep a sum that depends on the order."""
    state = {"checksum": 0.0, "record_count": 0}
    for batch in worker.steps(state, loader):
        if batch.records is not None:
            state["checksum"] += (batch.step + 1) * batch.records.sum().item()
            state["record_count"] += len(batch.records)
        emit_values(worker, batch.step, batch.epoch, batch.records)
