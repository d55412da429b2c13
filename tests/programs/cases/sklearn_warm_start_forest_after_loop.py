"""A random forest gains one tree in each step, and predicts after the loop."""

# changed_names = ["forest"]

import numpy as np
from project.regression import create_loader, emit_values
from sklearn.ensemble import RandomForestRegressor


def train(worker):
    state = {"tree_count": 0}
    forest = RandomForestRegressor(warm_start=True, random_state=0)
    for batch in worker.steps(state, create_loader()):
        state["tree_count"] += 1
        forest.set_params(n_estimators=state["tree_count"])
        forest.fit(batch.records[:, :4], batch.records[:, 4])
        emit_values(worker, batch.step, len(forest.estimators_))
    np.save("result.npy", forest.predict(np.eye(4)))
