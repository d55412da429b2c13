"""Values of pandas and scikit-learn in the state."""

import datetime

import numpy as np
import pytest

from stepmark.errors import UsageError
from stepmark.state import compute_state_digests, encode_safetensors, read_state
from stepmark.state.codec.reductions import build_object
from tests.unit.state.helpers import capture_state, check_job, restore_state, take_snapshot

pd = pytest.importorskip("pandas")


def create_tables():
    dates = pd.bdate_range("2021-03-01", periods=4, tz="America/New_York")
    columns = {"count": [1, 2, 3, 4], "text": ["a", None, "c", "é"], "mixed": [True, None, 1, "x"]}
    plain = pd.DataFrame(columns | {"day": datetime.date(2020, 1, 1)}, dates)
    typed = plain.convert_dtypes().assign(
        bin=pd.cut(plain["count"], [0, 2, 9]),
        month=pd.period_range("2020", periods=4, freq="M"),
        delay=dates - dates[0],
    )
    grouped = typed.groupby(["bin", "month"]).agg({"count": ["sum", "mean"]})
    return [plain, typed, typed[1::2], grouped, pd.DataFrame(), plain.tz_convert("UTC")]


@pytest.mark.parametrize("table", create_tables())
def test_table_is_restored_with_equal_digests(table):
    restore_state(restored := {}, snapshot := take_snapshot({"table": table}), 1)
    assert compute_state_digests(restored) == compute_state_digests({"table": table})
    pd.testing.assert_frame_equal(restored["table"], table, check_exact=True)
    pd.testing.assert_frame_equal(read_state(snapshot)["table"], table, check_exact=True)
    assert b"table" in bytes(encode_safetensors(read_state(snapshot)))


def test_alias_of_a_table_follows_it_and_a_lazy_copy_does_not():
    def run_job(worker):
        table = pd.DataFrame({"total": np.zeros(3)})
        state = {"table": table, "history": []}
        for step in worker.steps(state):
            table.loc[step % 3, "total"] += step
            state["history"].append(table["total"])
        return [column.tolist() for column in state["history"]], state["table"] is table

    check_job(run_job)


def test_unsupported_cell_names_the_table():
    with pytest.raises(UsageError, match=r"state\['table'\].*builtins.function"):
        capture_state({"table": pd.Series([lambda: 0])})


@pytest.mark.parametrize("name", ["pandas:read_pickle", "pandas:eval", "builtins:print"])
def test_snapshot_cannot_call_another_function(name):
    with pytest.raises(ValueError, match="not a supported constructor"):
        build_object("reduced", ["", name, (), None], None)


@pytest.mark.parametrize(
    "name",
    [
        "ensemble.RandomForestRegressor",
        "ensemble.GradientBoostingRegressor",
        "ensemble.HistGradientBoostingRegressor",
        "neighbors.KNeighborsRegressor",
    ],
)
def test_estimator_with_compiled_parts_is_restored_and_exported(name):
    module_name, class_name = name.split(".")
    cls = getattr(pytest.importorskip(f"sklearn.{module_name}"), class_name)
    inputs = np.random.default_rng(0).random((80, 3))

    def create_state():
        options = {"random_state": 0} if module_name == "ensemble" else {}
        return {"model": cls(**options).fit(inputs, inputs.sum(1))}

    restore_state(restored := {}, snapshot := take_snapshot(state := create_state()), 1)
    assert compute_state_digests(restored) == compute_state_digests(create_state())
    assert (restored["model"].predict(inputs) == state["model"].predict(inputs)).all()
    assert b"model" in encode_safetensors(read_state(snapshot))
