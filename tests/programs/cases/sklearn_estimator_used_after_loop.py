"""A MiniBatchKMeans outside the state is fitted in the loop, and read only after it."""

# changed_names = ["kmeans"]

import numpy as np
from project.regression import create_loader, emit_values
from sklearn.cluster import MiniBatchKMeans


def train(worker):
    kmeans = MiniBatchKMeans(n_clusters=2, random_state=0)
    state = {"record_count": 0}
    for batch in worker.steps(state, create_loader()):
        kmeans.partial_fit(batch.records)
        state["record_count"] += len(batch.records)
        emit_values(worker, state["record_count"])
    np.save("result.npy", kmeans.cluster_centers_)
