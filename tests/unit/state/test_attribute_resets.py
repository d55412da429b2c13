"""A resume repeats the code between `worker.steps` and the first batch on the restored state."""

import time

import pytest

from tests.unit.state.helpers import LocalWorker, check_job, list_lost_names


class Tracker:
    def __init__(self):
        self.best, self.size, self.cache = 0, 0, []

    def state_dict(self):
        return {}

    def load_state_dict(self, values):
        pass


def list_reset_names(*attributes):
    return [f"state/tracker<attributes>/{name}<reset>" for name in attributes]


def test_number_that_a_step_has_changed_is_named():
    def train(worker):
        steps = worker.steps({"tracker": (tracker := Tracker())})
        tracker.best, tracker.size = 0.0, 1
        for step in steps:
            tracker.best = max(tracker.best, step % 3 / (1 + step))
            if step == 1:
                tracker.size = 0  # A snapshot omits this initial value.
        return tracker.best, tracker.size

    assert list_lost_names(train) == list_reset_names("best", "size")


def test_number_that_an_override_of_train_assigns_is_named():
    torch = pytest.importorskip("torch")

    class NoisyLinear(torch.nn.Linear):
        def train(self, mode=True):
            self.noise_scale = 0.5 if mode else 0.0
            return super().train(mode)

    def train(worker):
        steps = worker.steps({"model": (model := torch.nn.Sequential(NoisyLinear(1, 1)))})
        model.train()
        for step in steps:
            if step == 1:
                model.eval()
        return model.training, model[0].noise_scale

    assert list_lost_names(train) == ["state/model<attributes>/0.noise_scale<reset>"]


def test_values_of_the_new_process_are_kept():
    def train(worker):
        tracker = Tracker()
        steps = worker.steps({"tracker": tracker}, process_local=list_reset_names("port"))
        tracker.last_time = start_time = time.monotonic()
        tracker.port = worker.generation
        for _ in steps:
            assert tracker.port == worker.generation
            assert tracker.last_time >= start_time
            tracker.best += 1
            tracker.last_time = time.monotonic()
        return tracker.best

    check_job(train, step_count=3)


def test_changed_program_may_assign_another_number():
    def train(worker, size):
        tracker = Tracker()
        steps = worker.steps({"tracker": tracker}, process_local=list_reset_names("size"))
        tracker.size = size
        for _ in steps:
            tracker.size += 1
        return tracker.size

    (first := LocalWorker(2, [9], program="before")).run_job(train, 0)
    second = LocalWorker(3, program="after")
    second.snapshot = first.snapshot
    assert second.run_job(train, 10) == 11


def test_reset_size_of_a_process_local_table_is_not_restored():
    def train(worker):
        table, state = [], {"tracker": (tracker := Tracker()), "total": 0}
        steps = worker.steps(state, process_local=["table", *list_reset_names("size")])
        tracker.size = 0
        for step in steps:
            table += range(tracker.size, step + 1)
            tracker.size = step + 1
            state["total"] += sum(table)
        return state["total"]

    check_job(train, step_count=3)


@pytest.mark.parametrize(
    "process_local",
    [
        list_reset_names("cache", "size"),
        ["state/tracker<attributes>/cache", *list_reset_names("size")],
    ],
)
def test_size_of_a_cleared_cache_is_not_restored(process_local):
    def train(worker):
        tracker = Tracker()
        steps = worker.steps(state := {"tracker": tracker, "total": 0}, process_local=process_local)
        tracker.size = 0
        tracker.cache.clear()
        for step in steps:
            tracker.cache += range(tracker.size, step + 1)
            tracker.size = step + 1
            state["total"] += tracker.cache[step]
        return state["total"]

    check_job(train, step_count=3)


def test_list_that_a_step_has_changed_is_named_at_the_first_snapshot():
    def train(worker, is_reset_late):
        steps = worker.steps({"tracker": (tracker := Tracker())})
        if is_reset_late:
            tracker.cache = []
        for step in steps:
            tracker.cache.append(step)
        return tracker.cache

    (worker := LocalWorker(1, [-1])).run_job(train, True)
    assert worker.loop_state.changed_names == list_reset_names("cache")
    check_job(train, False, step_count=2)


def test_reset_to_the_initial_number_is_named_at_the_resume():
    def train(worker):
        steps = worker.steps({"tracker": (tracker := Tracker())})
        tracker.size = 0
        for _ in steps:
            tracker.size += 1

    assert list_lost_names(train) == list_reset_names("size")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_reset_to_the_initial_number_is_named_at_the_snapshot():
    def train(worker):
        steps = worker.steps({"tracker": (tracker := Tracker())})
        tracker.size = 0
        for _ in steps:
            tracker.size += 1

    (worker := LocalWorker(2, [9])).run_job(train)
    assert worker.loop_state.changed_names == list_reset_names("size")
