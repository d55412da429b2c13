"""Code between `worker.steps` and the first batch resets no restored gradient or mode."""

import pytest

from tests.unit.state.helpers import check_job

torch = pytest.importorskip("torch")


def test_zero_grad_and_train_before_the_first_batch_apply_once():
    def train(worker):
        model = torch.nn.Linear(1, 1)
        batches = worker.steps({"model": model})
        model.train().zero_grad()
        for _ in batches:
            model(torch.ones(1)).sum().backward()
            model.eval()
        return model.training, repr(model.weight.grad)

    check_job(train, step_count=2)
