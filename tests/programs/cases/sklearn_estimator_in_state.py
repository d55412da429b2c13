"""An SGDRegressor is a value of the state."""

from project.regression import create_loader, emit_values
from sklearn.linear_model import SGDRegressor


def train(worker):
    regressor = SGDRegressor(random_state=0, average=True)
    for batch in worker.steps({"regressor": regressor}, create_loader()):
        regressor.partial_fit(batch.records[:, :4], batch.records[:, 4])
        emit_values(worker, batch.step, regressor.coef_)
