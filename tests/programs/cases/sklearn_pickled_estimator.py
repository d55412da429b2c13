"""The state holds an MLPRegressor as pickled bytes."""

import pickle

from project.regression import create_loader, emit_values
from sklearn.neural_network import MLPRegressor


def train(worker):
    state = {"regressor": pickle.dumps(MLPRegressor(hidden_layer_sizes=[4], random_state=0))}
    for batch in worker.steps(state, create_loader()):
        regressor = pickle.loads(state["regressor"])
        regressor.partial_fit(batch.records[:, :4], batch.records[:, 4])
        state["regressor"] = pickle.dumps(regressor)
        emit_values(worker, batch.step, regressor.loss_)
