"""An object's state_dict omits a counter that first matters at step 130."""

from project.regression import create_loader, emit_values


class LossScaler:
    def __init__(self):
        self.scale, self.good_step_count = 1.0, 0

    def update_scale(self):
        self.good_step_count += 1
        if self.good_step_count % 130 == 0:
            self.scale *= 2

    def state_dict(self):
        return {"scale": self.scale}

    def load_state_dict(self, saved):
        self.scale = saved["scale"]


def train(worker):
    state = {"scaler": LossScaler()}
    for batch in worker.steps(state, create_loader(epochs=10)):
        state["scaler"].update_scale()
        emit_values(worker, batch.step, state["scaler"].scale * batch.records.sum())
