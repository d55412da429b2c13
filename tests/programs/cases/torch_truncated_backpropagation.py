"""The hidden state of an LSTM is a local variable that is detached in the next step."""

# changed_names = ["hidden"]

import torch
from project.classifier import split_records
from project.regression import create_loader, emit_values
from torch import nn
from torch.nn.functional import cross_entropy


def train(worker):
    torch.manual_seed(0)
    model = nn.LSTM(4, 2)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.9)
    hidden = None
    state = {"model": model, "optimizer": optimizer}
    for batch in worker.steps(state, create_loader()):
        inputs, labels = split_records(batch.records)
        if hidden is not None:
            hidden = tuple(tensor.detach() for tensor in hidden)
        outputs, hidden = model(inputs, hidden)
        loss = cross_entropy(outputs, labels)
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
        emit_values(worker, batch.step, loss)
