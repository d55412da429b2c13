"""A multilayer perceptron in the state creates its Adam optimizer in the first partial_fit."""

from project.regression import create_loader, emit_values
from sklearn.neural_network import MLPClassifier


def train(worker):
    model = MLPClassifier((4,), random_state=0)
    for batch in worker.steps({"model": model}, create_loader()):
        model.partial_fit(batch.records[:, :4], batch.records[:, 4] > 0, classes=[False, True])
        emit_values(worker, batch.step, model.loss_)
