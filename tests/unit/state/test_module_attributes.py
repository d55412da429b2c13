"""Plain attributes of modules and optimizers survive a restore, or their use is refused."""

import copy
import dataclasses
import enum
import itertools
import logging
import random
import re
import threading
import types
import zlib
from collections import OrderedDict, deque

import numpy as np
import pytest

from stepmark.errors import MismatchError, UsageError
from stepmark.state import read_state
from tests.unit.state.helpers import LocalWorker, check_resume, restore_state, take_snapshot

torch = pytest.importorskip("torch")
prune = pytest.importorskip("torch.nn.utils.prune")
nn = torch.nn


def create_state():
    model = torch.nn.Sequential(torch.nn.Linear(2, 2), torch.nn.Dropout(0.5))
    model.call_count = 0
    return {"model": model}


def resume_after(change_model, create_model=lambda: create_state()["model"]):
    """Return a new model that is restored from one to which change_model was applied."""

    def train(worker):
        state = {"model": create_model()}
        for _ in worker.steps(state):
            change_model(state["model"])
        return state["model"]

    return LocalWorker(1, [1]).run_job(train)


def test_scalar_attributes_of_modules_are_restored():
    def change_model(model):
        model.call_count, model[1].p = 7, 0.25

    restored = resume_after(change_model)
    assert (restored.call_count, restored[1].p) == (7, 0.25)


class Phase(enum.Enum):
    WARMUP = 1
    TRAINING = 2


@dataclasses.dataclass(slots=True)
class Meter:
    total: float = 0.0


class Counts(OrderedDict):
    pass


class StatefulLayer(nn.Module):
    def __init__(self, rng):
        super().__init__()
        self.linear = nn.Linear(2, 2)
        self._counter, self._history, self._hidden = 0, deque(maxlen=3), torch.zeros(2)
        self.average, self.rng, self.generator = torch.zeros(2), rng, torch.Generator()
        self.meter, self.counts, self.phase = Meter(), Counts(), Phase.WARMUP
        self.options = types.SimpleNamespace(scale=1.0, owner=self, lock=threading.Lock())
        self.activations = [lambda x: x.tanh(), lambda x: x.sin()]
        self.logger, self.layers = logging.getLogger(__name__), [self.linear]
        self.transposed, self.first_call = self.linear.weight.t(), True
        self.linear.bias.scale = 1.0

    def forward(self, inputs):
        self._counter += 1
        self._history.append(self._counter)
        self.options.scale /= 2
        self.linear.bias.scale /= 3
        self.counts[self._counter % 2] = self.counts.get(self._counter % 2, 0) + 1
        self.phase = Phase.TRAINING if self._counter == 2 else self.phase
        if self._counter == 4:
            self.late_offset = 0
        if hasattr(self, "late_offset"):
            self.late_offset += 1
        is_first = vars(self).pop("first_call", False)
        with self.options.lock:
            hidden = self.options.owner.layers[0](inputs) + self._hidden.detach() @ self.transposed
        self._hidden = self.activations[0](hidden) + torch.rand(2, generator=self.generator)
        self.distribution = torch.distributions.Normal(self._hidden, 1.0)
        self.average += self._hidden.detach()
        self.meter.total += self.rng.random()
        self.logger.debug("step %d", self._counter)
        values = (sum(self._history), self.meter.total, self.options.scale, self.linear.bias.scale)
        values += (is_first, self.phase is Phase.TRAINING, getattr(self, "late_offset", 0))
        return self.distribution.mean.sum(), (*values, *self.counts.items(), self.average.tolist())


@pytest.mark.parametrize("snapshot_step", [0, 1, 3, 5])
def test_attributes_of_every_kind_continue_after_a_restore(snapshot_step):
    def create_job():
        torch.manual_seed(0)
        rng = np.random.default_rng(1)
        model = nn.Sequential(StatefulLayer(rng))
        optimizer, history = torch.optim.SGD(model.parameters(), lr=0.1), model[0]._history

        def run_step(_step):
            optimizer.zero_grad()
            loss, values = model(torch.ones(2))
            loss.backward()
            optimizer.step()
            return loss.item(), values, list(history), rng.random()

        return {"model": model, "optimizer": optimizer}, run_step

    check_resume(create_job, snapshot_step=snapshot_step, step_count=7)


def create_pruned_layer():
    layer = nn.Linear(4, 4)
    prune.l1_unstructured(layer, "weight", 0.5)
    return layer


@pytest.mark.filterwarnings("ignore::FutureWarning")
@pytest.mark.parametrize(
    "create_model",
    [
        lambda: nn.LSTM(4, 4, 2),
        lambda: nn.utils.weight_norm(nn.GRU(4, 4), "weight_hh_l0"),
        lambda: nn.utils.spectral_norm(nn.Linear(4, 4)),
        lambda: nn.utils.parametrizations.orthogonal(nn.Linear(4, 4)),
        lambda: nn.TransformerEncoder(nn.TransformerEncoderLayer(4, 2, 8, batch_first=True), 1),
        lambda: nn.Sequential(nn.Conv1d(3, 3, 2, padding_mode="reflect"), nn.BatchNorm1d(3)),
        lambda: torch.fx.symbolic_trace(nn.Linear(4, 4)),
        create_pruned_layer,
    ],
)
def test_caches_of_standard_modules_cause_no_error(create_model):
    def create_job():
        model = create_model()
        optimizer = torch.optim.Adam(model.parameters())
        scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 2)

        def run_step(_step):
            optimizer.zero_grad()
            loss = model(torch.randn(2, 3, 4))[0].square().sum()
            loss.backward()
            optimizer.step()
            scheduler.step()
            return loss.item()

        return [model, optimizer, scheduler], run_step

    check_resume(create_job)


class Lookahead(torch.optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {})
        self.inner = torch.optim.Adam(self.param_groups)
        self.param_groups, self._step_count = self.inner.param_groups, 0

    def step(self):
        self._step_count += 1
        self.param_groups[0]["lr"] = 1 / self._step_count
        self.inner.step()

    def load_state_dict(self, state_dict):
        super().load_state_dict(state_dict)
        self.inner.param_groups = self.param_groups


def test_attributes_of_an_optimizer_are_restored():
    def create_job():
        weight = nn.Parameter(torch.ones(2))
        optimizer = Lookahead([weight])

        def run_step(step):
            weight.grad = weight.detach() + step
            optimizer.step()
            return weight.tolist()

        return [weight, optimizer], run_step

    check_resume(create_job)


@pytest.mark.parametrize(
    ("create_value", "use_value"),
    [
        (lambda: re.compile("a"), lambda value: value.pattern),
        (lambda: zlib.crc32, lambda value: value(b"a")),
        (threading.Event, lambda value: isinstance(value, threading.Event)),
        (random.SystemRandom, bool),
        (lambda: {(threading.Event, 1): 2}, len),
    ],
)
def test_use_of_an_unsaved_attribute_names_it(create_value, use_value):
    model = resume_after(lambda model: setattr(model[0], "_late", [create_value()]))
    for _ in range(2):
        with pytest.raises(UsageError, match=re.escape("'model<attributes>/0._late[0]'")):
            use_value(copy.deepcopy(model)[0]._late[0])
        model = resume_after(lambda _: None, lambda: model)  # noqa: B023


def test_initial_functions_are_restored_in_their_new_order():
    def create_model():
        model = nn.Identity()
        model.functions = [lambda value, offset=offset: value + offset for offset in (1, 2)]
        return model

    model = resume_after(lambda model: model.functions.reverse(), create_model)
    assert [function(0) for function in model.functions] == [2, 1]


def test_submodules_and_initial_classes_stay_keys():
    def create_model():
        model = create_state()["model"]
        model.counts = {nn.Linear: 0}
        return model

    model = resume_after(lambda model: model.counts.update({model[1]: 2}), create_model)
    assert model.counts == {nn.Linear: 0, model[1]: 2}


def test_iterator_does_not_restart_silently():
    def create_model():
        model = nn.Identity()
        model.counter = itertools.count()
        return model

    model = resume_after(lambda model: next(model.counter), create_model)
    with pytest.raises(UsageError, match="counter' held a itertools"):
        next(model.counter)


class ModelWithExtraState(nn.Module):
    def __init__(self):
        super().__init__()
        self.values, self.counter = [], itertools.count()

    def get_extra_state(self):
        return self.values

    def set_extra_state(self, values):
        self.values.clear()
        self.values.extend(values)
        self.counter = itertools.count(len(values))


def test_extra_state_restores_an_unsupported_attribute():
    model = resume_after(lambda m: m.values.append(next(m.counter)), ModelWithExtraState)
    assert (model.values, next(model.counter)) == ([0], 1)


def test_new_library_instance_in_an_attribute_is_created():
    model = resume_after(lambda model: setattr(model, "link", torch.distributions.ExpTransform()))
    assert model.link.inv(torch.ones(1)) == 0


def test_new_instance_in_an_attribute_is_created():
    assert resume_after(lambda model: setattr(model, "meter", Meter(2.0))).meter == Meter(2.0)


@pytest.mark.parametrize(
    ("change_model", "key_path"),
    [
        (lambda model: model[0].register_forward_hook(lambda *_: None), "model/0"),
        (lambda model: model[0].bias.register_hook(torch.sign), "model/0.bias"),
        (lambda model: model.__setitem__(1, nn.AlphaDropout(0.5)), "model/1"),
    ],
)
def test_changed_hook_or_class_is_refused_by_key_path(change_model, key_path):
    with pytest.raises(MismatchError, match=f"functions of '{key_path}' changed"):
        resume_after(change_model)


def test_attribute_from_changed_code_survives_a_restore():
    restored = create_state()
    restored["model"].new_option = 3
    restore_state(restored, take_snapshot(create_state()), 1)
    assert restored["model"].new_option == 3


def test_dataset_in_an_attribute_is_not_copied():
    state = create_state()
    state["model"].dataset = torch.utils.data.TensorDataset(torch.zeros(1 << 20))
    snapshot = take_snapshot(state)
    assert len(snapshot) < 1 << 16
    assert list(read_state(snapshot)["model"]) == ["0.weight", "0.bias"]
