"""A local copy of the model from step 3 is first used as a teacher at step 130."""

# changed_names = ["teacher"]

import copy

import torch
from project.classifier import create_model, run_step, split_records
from project.regression import create_loader, emit_values


def train(worker):
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.9)
    teacher = None
    state = {"model": model, "optimizer": optimizer}
    for batch in worker.steps(state, create_loader(epochs=10)):
        if batch.step == 3:
            teacher = copy.deepcopy(model).eval()
        inputs, labels = split_records(batch.records)
        if teacher is not None and batch.step >= 130:
            labels = teacher(inputs).detach().softmax(1)
        emit_values(worker, batch.step, run_step(model, optimizer, (inputs, labels)))
