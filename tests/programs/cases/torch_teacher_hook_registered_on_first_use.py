"""A feature extractor registers a hook on its frozen teacher at its first call."""

# changed_names = ["extractor.features", "extractor.has_hook", "extractor.teacher"]

import torch
from project.classifier import create_model, split_records
from project.regression import create_loader, emit_values
from torch import nn


class FeatureExtractor:
    def __init__(self):
        self.teacher = create_model(seed=1).eval().requires_grad_(False)
        self.has_hook = False
        self.features = None

    def store_features(self, module, inputs, output):
        self.features = output

    def extract_features(self, inputs):
        if not self.has_hook:
            self.teacher[0].register_forward_hook(self.store_features)
            self.has_hook = True
        self.teacher(inputs)
        return self.features


def train(worker):
    extractor, student = FeatureExtractor(), nn.Linear(4, 8)
    optimizer = torch.optim.Adam(student.parameters(), lr=0.01)
    for batch in worker.steps({"student": student, "optimizer": optimizer}, create_loader()):
        inputs, _ = split_records(batch.records)
        loss = nn.functional.mse_loss(student(inputs), extractor.extract_features(inputs))
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
        emit_values(worker, batch.step, loss)
