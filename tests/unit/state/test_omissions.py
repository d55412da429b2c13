"""A snapshot that first omits a hook, an attribute or a local requests one trial restore."""

import pytest

from tests.unit.state.helpers import LocalWorker

torch = pytest.importorskip("torch")


@pytest.mark.parametrize("kind", ["hook", "placeholder", "local", "none"])
def test_only_a_new_omission_needs_a_trial(kind):
    requests = {}

    def train(worker):
        model = torch.nn.Identity()
        model.iterators = []
        for step in worker.steps({"model": model}, save_variables=False):
            requests[step] = worker.loop_state.needs_trial
            if step >= 3 and kind == "hook" and not model._forward_hooks:
                model.register_forward_hook(print)
            if step >= 3 and kind == "placeholder":
                model.iterators.append(iter([]))
            if step in (3, 6) and kind == "local":
                _threshold = 0.5

    LocalWorker(9, [1, 5, 6]).run_job(train)
    assert [step for step in range(9) if requests[step]] == ([] if kind == "none" else [4])
