"""An exponential moving average of the model, and a copy of the best weights."""

import copy

import torch
from project.classifier import create_model, run_step
from project.regression import create_loader, emit_values
from torch.optim import lr_scheduler
from torch.optim.swa_utils import AveragedModel, get_ema_multi_avg_fn


def train(worker):
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.9)
    average = AveragedModel(model, multi_avg_fn=get_ema_multi_avg_fn(0.9))
    scheduler = lr_scheduler.ReduceLROnPlateau(optimizer, factor=0.5, patience=3)
    state = {"model": model, "optimizer": optimizer, "average": average, "scheduler": scheduler}
    for batch in worker.steps(state, create_loader()):
        loss = run_step(model, optimizer, batch.records)
        average.update_parameters(model)
        if loss < scheduler.best:
            state["best"] = copy.deepcopy(average.state_dict())
        scheduler.step(loss)
        emit_values(worker, batch.step, loss)
