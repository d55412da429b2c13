"""Linear regression in NumPy. A record is a row of 4 features and a target."""

import numpy as np

import stepmark


def generate_rows(ids):
    features = np.sin(np.outer(ids + 1, [0.7, 1.3, 2.9, 4.1]))
    return np.column_stack([features, features @ [1.0, -2.0, 0.5, 1.5] + 0.3 * np.cos(ids)])


def create_loader(epochs=2, **options):
    """With one rank, an epoch has 16 steps."""
    dataset = stepmark.GeneratedDataset(generate_rows, record_count=64, shard_count=2)
    return stepmark.Loader(dataset, epochs=epochs, **{"batch_size": 4, "seed": 1} | options)


def compute_gradient(weights, rows):
    """Return the mean squared error and its gradient."""
    errors = rows[:, :4] @ weights - rows[:, 4]
    return float(np.mean(errors**2)), 2 * errors @ rows[:, :4] / len(rows)


def emit_values(worker, *values):
    """Emit one line, with all digits of arrays and tensors."""
    fields = (value.tolist() if hasattr(value, "tolist") else value for value in values)
    worker.emit(" ".join(map(str, fields)).encode() + b"\n")
