"""An object's state_dict omits a counter that each step uses."""

import numpy as np
from project.regression import create_loader, emit_values


class RunningMean:
    def __init__(self):
        self.mean, self.update_count = np.zeros(5), 0

    def add_value(self, value):
        self.update_count += 1
        self.mean += (value - self.mean) / self.update_count

    def state_dict(self):
        return {"mean": self.mean}

    def load_state_dict(self, saved):
        self.mean = saved["mean"]


def train(worker):
    state = {"averager": RunningMean()}
    for batch in worker.steps(state, create_loader()):
        state["averager"].add_value(batch.records.mean(axis=0))
        emit_values(worker, batch.step, batch.ids)
