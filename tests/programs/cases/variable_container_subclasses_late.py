"""Deduplication uses an OrderedDict subclass as a window, and a vocabulary that grows on access."""

# changed_names = ["recent_keys", "vocabulary"]

from collections import OrderedDict, defaultdict

import numpy as np
from project.regression import emit_values


class RecentKeys(OrderedDict):
    def __init__(self, capacity):
        super().__init__()
        self.capacity = capacity

    def __setitem__(self, key, value):
        super().__setitem__(key, value)
        if len(self) > self.capacity:
            self.popitem(last=False)


def train(worker):
    recent_keys = RecentKeys(140)
    vocabulary = defaultdict(lambda: len(vocabulary))
    for step in worker.steps({}, range(160)):
        key = f"document-{step % 130}"
        if key not in recent_keys:
            recent_keys[key] = vocabulary[key[-1]]
            emit_values(worker, key)
    np.save("result.npy", list(recent_keys.values()))
