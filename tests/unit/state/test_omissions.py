"""A snapshot that first omits a hook, an attribute or a local requests one trial restore."""

from types import SimpleNamespace

import pytest

from stepmark.state.loop_state import MAX_NAME_TRIAL_COUNT
from tests.unit.state.helpers import LocalWorker, track_state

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


class Tracker:
    def __init__(self):
        self.size, self.options = 0, SimpleNamespace(count=0)

    def state_dict(self):
        return {}

    def load_state_dict(self, values):
        pass


@pytest.mark.parametrize(
    "change",
    [
        lambda tracker, step: setattr(tracker, "size", step),
        lambda tracker, step: setattr(tracker, "best", step),
        lambda tracker, step: setattr(tracker.options, "count", step),
    ],
)
def test_first_change_of_an_attribute_needs_a_trial(change):
    requests = {}

    def train(worker):
        for step in worker.steps({"tracker": (tracker := Tracker())}, save_variables=False):
            requests[step] = worker.loop_state.needs_trial
            if step >= 3:
                change(tracker, step)

    LocalWorker(9, [1, 5, 6]).run_job(train)
    assert [step for step in range(9) if requests[step]] == [4]


def test_new_metric_and_later_phase_need_a_trial():
    def is_trial_needed(loop_state, *metric_names):
        loop_state.start_loop()
        loop_state.needs_trial = False
        loop_state.capture_snapshot(None, metric_names)
        return loop_state.needs_trial

    def train(_worker):
        first, second = track_state({}), None
        requests = [is_trial_needed(first, name) for name in ("loss0", "loss1", "eval_loss")]
        first.capture_final_state(None, 1)
        (second := track_state({})).digest_variables_since(first)
        return [*requests, is_trial_needed(second), is_trial_needed(second)]

    assert LocalWorker(0).run_job(train) == [True, False, True, True, False]


def test_computed_attribute_names_cause_a_bounded_number_of_trials():
    def train(worker):
        for step in worker.steps({"tracker": (tracker := Tracker())}, save_variables=False):
            setattr(tracker, "x" * (step + 1), step)
            if worker.loop_state.needs_trial:
                generations.add(worker.generation)

    generations = set()
    LocalWorker(30, range(3, 30, 3)).run_job(train)
    assert generations == set(range(1, MAX_NAME_TRIAL_COUNT + 1))
