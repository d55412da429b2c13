"""A random search fits one pipeline per step, and predicts with the best ones after the loop."""

# changed_names = ["rows"]

import numpy as np
from project.regression import emit_values, generate_rows
from sklearn.ensemble import HistGradientBoostingRegressor
from sklearn.neighbors import KNeighborsRegressor
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler
from sklearn.svm import SVR

FACTORIES = [
    lambda size: SVR(C=size),
    lambda size: KNeighborsRegressor(size),
    lambda size: HistGradientBoostingRegressor(max_iter=size, max_depth=2, random_state=0),
]


def train(worker):
    rows = generate_rows(np.arange(64))
    state = {"rng": np.random.default_rng(0), "scores": [-np.inf] * 3, "best": [None] * 3}
    for step in worker.steps(state, range(32)):
        index, size = step % 3, int(state["rng"].integers(1, 8))
        pipeline = make_pipeline(StandardScaler(), FACTORIES[index](size))
        score = pipeline.fit(rows[:48, :4], rows[:48, 4]).score(rows[48:, :4], rows[48:, 4])
        if score > state["scores"][index]:
            state["scores"][index], state["best"][index] = score, pipeline
        emit_values(worker, step, score)
    np.save("result.npy", [pipeline.predict(rows[:, :4]) for pipeline in state["best"]])
