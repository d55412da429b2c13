"""A config dict is its own __dict__. The loop counts loss spikes in it, for use at step 130."""

# changed_names = ["CONFIG"]

import json
from pathlib import Path

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


class AttributeDict(dict):
    def __init__(self, *args, **kwargs):
        super().__init__(*args, **kwargs)
        self.__dict__ = self


CONFIG = AttributeDict(learning_rate=0.05, spike_count=0)


def train(worker):
    state = {"weights": np.zeros(4)}
    for batch in worker.steps(state, create_loader(epochs=9)):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        CONFIG.spike_count += loss > 1
        if batch.step == 0:
            CONFIG.summary = AttributeDict(total_loss=0.0)
        CONFIG.summary.total_loss += loss
        if batch.step == 130:
            CONFIG.learning_rate /= 1 + CONFIG.spike_count
        state["weights"] -= CONFIG.learning_rate * gradient
        emit_values(worker, loss)
    Path("result.json").write_text(json.dumps(CONFIG))
