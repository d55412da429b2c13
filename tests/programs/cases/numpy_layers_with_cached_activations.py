"""A network written from scratch caches views of its inputs. Its optimizer aliases the weights."""

# changed_names = ["data"]

import numpy as np
from project.regression import emit_values


class Dense:
    def __init__(self, shape, activation, derivative):
        self.weights, self.gradient = np.random.randn(*shape), np.zeros(shape)
        self.activation, self.derivative = activation, derivative

    def forward(self, inputs):
        self.transposed_inputs = inputs.T
        self.outputs = self.activation(inputs @ self.weights)
        return self.outputs

    def backward(self, errors):
        errors = errors * self.derivative(self.outputs)
        self.gradient[...] = self.transposed_inputs @ errors
        return errors @ self.weights.T


def train(worker):
    np.random.seed(0)
    data = np.random.randn(144, 4)
    layers = [Dense((4, 5), np.tanh, lambda y: 1 - y * y), Dense((5, 1), lambda x: x, np.ones_like)]
    pairs = [(layer.weights, layer.gradient) for layer in layers]
    for step in worker.steps({"layers": layers}, range(36)):
        values = inputs = data[step * 4 : step * 4 + 4]
        for layer in layers:
            values = layer.forward(values)
        errors = values - inputs[:, :1]
        for layer in reversed(layers):
            errors = layer.backward(errors)
        for weights, gradient in pairs:
            weights -= 0.01 * gradient
        emit_values(worker, values)
