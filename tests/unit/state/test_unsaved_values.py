"""Estimators resume whole. What a snapshot omits, a credential included, is named there."""

import contextlib
import copy
import json
import pickle
import re
import types

import numpy as np
import pytest

from stepmark.errors import MismatchError
from tests.unit.state.helpers import LocalWorker, LostVariablesError, check_job, list_lost_names

TOKEN = "dummy-credential-of-a-test"


class Reporter:
    def __init__(self, saved_names=(), **attributes):
        vars(self).update(attributes, saved_names=saved_names)

    def state_dict(self):
        return {name: getattr(self, name) for name in self.saved_names}

    def load_state_dict(self, values):
        vars(self).update(values)


def create_features(step):
    return np.random.default_rng(step).integers(0, 3, (12, 2)).astype(float)


@pytest.mark.parametrize(
    ("module_name", "class_name", "options"),
    [
        ("impute", "SimpleImputer", {}),
        ("preprocessing", "OneHotEncoder", {}),
        ("cluster", "FeatureAgglomeration", {}),
        ("feature_selection", "SelectKBest", {"k": 1}),
        ("ensemble", "RandomTreesEmbedding", {"n_estimators": 2, "random_state": 0}),
    ],
)
def test_estimator_that_a_step_creates_resumes(module_name, class_name, options):
    estimator_class = getattr(pytest.importorskip(f"sklearn.{module_name}"), class_name)

    def train(worker):
        for step in worker.steps(state := {"model": None, "sums": []}):
            if step:
                state["sums"].append(state["model"].transform(create_features(0)).sum())
            state["model"] = state["model"] or estimator_class(**options)
            fit = getattr(state["model"], "partial_fit", state["model"].fit)
            fit(create_features(step), np.arange(12) % 2)
        return state["sums"]

    check_job(train, step_count=3)


def test_estimator_with_a_cycle_resumes():
    cluster = pytest.importorskip("sklearn.cluster")

    def train(worker):
        for step in worker.steps(state := [cluster.Birch(n_clusters=None, branching_factor=4)]):
            state[0].partial_fit(np.random.default_rng(step).normal(0, 3, (12, 2)))
        return state[0].subcluster_centers_.tolist()

    check_job(train, step_count=3)


def test_placeholder_is_announced_once_at_its_snapshot(capsys):
    torch, stats = pytest.importorskip("torch"), pytest.importorskip("scipy.stats")

    def train(worker):
        for step in worker.steps(state := {"model": torch.nn.Linear(1, 1)}):
            if step == 2:
                state["model"].noise = stats.norm(0, 1)

    LocalWorker(2, [9]).run_job(train)
    assert "warning" not in capsys.readouterr().err
    LocalWorker(5, [9]).run_job(train)
    assert capsys.readouterr().err.count("cannot hold state/model<attributes>/noise") == 1


def send_reports(worker, name, create_value, saved_names=(), process_local=()):
    reporter = Reporter(saved_names, count=0, **{name: None})
    for _ in worker.steps({"reporter": reporter}, process_local=process_local):
        setattr(reporter, name, create_value())
        reporter.count += 1
    return reporter.count


@pytest.mark.parametrize(
    ("name", "create_value"),
    [
        ("access_token", lambda: TOKEN),
        ("_token", TOKEN.encode),
        ("ticket", lambda: TOKEN),
        ("url", lambda: f"https://store.test/model.npy?signature={TOKEN}"),
        ("ticket", lambda: f"1//0{TOKEN}-L9Ir_dummyRefreshToken0OfATest"),
        ("url", lambda: f"https://hooks.test/services/T0/B0/dummyWebhookSecret0OfATest{TOKEN}"),
        ("ticket", lambda: f"dummyHeader0OfATest.{TOKEN}.sig"),
        ("headers", lambda: {"Authorization": f"Bearer {TOKEN}"}),
        ("session", lambda: types.SimpleNamespace(api_key=TOKEN)),
        ("options", lambda: {"http": types.SimpleNamespace(headers={"Authorization": TOKEN})}),
    ],
)
def test_credential_that_state_dict_omits_is_named_and_not_stored(name, create_value):
    (worker := LocalWorker(2, [9])).run_job(send_reports, name, create_value)
    assert TOKEN.encode() not in bytes(worker.snapshot)
    names = [f"state/reporter<attributes>/{name}"]
    assert list_lost_names(send_reports, name, create_value) == names
    check_job(send_reports, name, create_value, (), names, step_count=2)


@pytest.mark.parametrize(
    ("name", "value", "saved_names"),
    [
        ("access_token", TOKEN, ["access_token"]),
        ("token", "word", []),
        ("eos_token", "<|endoftext|>", []),
        ("path", "best-model-step-19.npy", []),
        ("directory", "runs/first/checkpoint-1900", []),
        ("cursor", TOKEN, ["cursor"]),
        ("token", [TOKEN], []),
        ("recent", [{"token": TOKEN, "password": TOKEN}], []),
        ("statistics", {"longest": {"token": TOKEN}, "tags": {"secret": "noun"}}, []),
    ],
)
def test_other_strings_are_restored(name, value, saved_names):
    check_job(send_reports, name, lambda: copy.deepcopy(value), saved_names, step_count=2)


def test_credential_with_an_ordinary_name_is_not_stored():
    (worker := LocalWorker(2, [9])).run_job(send_reports, "ticket", lambda: TOKEN)
    assert TOKEN.encode() not in bytes(worker.snapshot)


def read_before_assignment(worker, text, saved_names=(), process_local=()):
    """Only the last step reads the text of the first."""
    reporter = Reporter(saved_names, text="", length=None)
    for step in worker.steps({"reporter": reporter}, process_local=process_local):
        if step == 0:
            reporter.text = text[:1] + text[1:]
        elif step == 3:
            reporter.length = len(reporter.text)
    return reporter.length


@pytest.mark.parametrize("name", ["model-step-19.npy", "0123456789abcdef0123456789abcdef/best.npy"])
def test_path_that_state_dict_omits_is_restored(tmp_path, name):
    (path := tmp_path / name).parent.mkdir(exist_ok=True)
    check_job(read_before_assignment, str(path), step_count=4)


def test_omitted_text_whose_use_would_be_caught_is_named():
    def train(worker):
        reporter = Reporter([], text="", is_valid=False)
        for step in worker.steps({"reporter": reporter}):
            with contextlib.suppress(TypeError):
                reporter.is_valid = bool(re.match("the", reporter.text))
            reporter.text = f"the generated sample of step {step}"

    assert list_lost_names(train) == ["state/reporter<attributes>/text"]


@pytest.mark.parametrize(
    ("encode", "decode"),
    [
        (lambda text: list(text.encode()), lambda codes: bytes(codes).decode()),
        (lambda text: json.dumps([text]), lambda text: json.loads(text)[0]),
        (pickle.dumps, pickle.loads),
        pytest.param(
            lambda text: text.encode().hex(),
            lambda digits: bytes.fromhex(digits).decode(),
            marks=pytest.mark.xfail(
                strict=True, raises=LostVariablesError, reason="attribute_token_is_archived"
            ),
        ),
    ],
)
def test_omitted_text_that_load_state_dict_assigns_is_restored(encode, decode):
    class EncodingReporter(Reporter):
        def state_dict(self):
            return {"codes": encode(self.text)}

        def load_state_dict(self, values):
            self.text = decode(values["codes"])

    def train(worker):
        for step in worker.steps(state := {"reporter": EncodingReporter(text="")}):
            state["reporter"].text += f"the text of step {step};\n"
        return state["reporter"].text

    check_job(train, step_count=3)


def test_setting_that_a_changed_program_replaces_is_named():
    def train(worker, decay):
        for _ in worker.steps(state := {"decay": decay, "rate": 0.5}):
            pass
        return state

    (first := LocalWorker(2, [9], program="before")).run_job(train, 1)
    (second := LocalWorker(4, program="after")).snapshot = first.snapshot
    with pytest.raises(MismatchError, match=r"--allow-change state:decay$"):
        second.run_job(train, 2)
    second.accepted_changes = ["state:decay"]
    assert second.run_job(train, 2)["decay"] == 2
