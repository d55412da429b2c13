"""Values of pandas and scikit-learn in the state."""

import contextlib
import datetime
import sys

import msgspec
import numpy as np
import pytest

from stepmark.errors import CorruptionError, UsageError
from stepmark.state import compute_state_digests, encode_safetensors, read_state
from stepmark.state.codec.constructors import load_constructor
from stepmark.state.codec.reductions import build_object
from stepmark.state.snapshot.format import decode_structure, encode_header
from tests.unit.state.helpers import (
    LocalWorker,
    capture_state,
    check_job,
    restore_copy,
    restore_state,
    take_snapshot,
)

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


@pytest.mark.parametrize(
    "name",
    ["pandas:read_pickle", "pandas:eval", "builtins:print", "pandas_extras:DataFrame"],
)
def test_snapshot_cannot_call_another_function(name):
    with pytest.raises(ValueError, match="not a supported constructor"):
        build_object(["", name, (), None], None)


@pytest.mark.parametrize("module_name", ["pandas_extras", "pandas.conftest"])
def test_snapshot_cannot_import_a_module_that_it_names(tmp_path, monkeypatch, module_name):
    (tmp_path / "pandas_extras.py").write_text("def DataFrame(): pass\n")
    monkeypatch.syspath_prepend(tmp_path)
    snapshot = rename_constructor({"table": pd.DataFrame()}, "DataFrame", module_name)
    with contextlib.suppress(CorruptionError):
        read_state(snapshot)
    assert module_name not in sys.modules


def rename_constructor(state, name, module_name):
    capture = capture_state(state)
    structure = decode_structure(take_snapshot(state))
    for node in structure.nodes:
        if node.kind == "reduced" and node.items[0].endswith(f":{name}"):
            node.items[0] = f"{module_name}:{name}"
    encoded = msgspec.msgpack.encode(structure)
    header = encode_header(capture.size_bytes, encoded)
    return memoryview(header + bytes(take_snapshot(state))[len(header) :] + encoded)


@pytest.mark.parametrize("name", ["interval:_new_IntervalIndex", "period:_new_PeriodIndex"])
def test_helper_of_pandas_cannot_call_another_class(name):
    class Probe:
        from_arrays = staticmethod(pytest.fail)

    with pytest.raises(ValueError, match="not a supported constructor"):
        build_object(["", f"pandas.core.indexes.{name}", (Probe, {}), None], None)


def test_every_public_data_class_of_pandas_is_a_constructor():
    classes = [v for k, v in vars(pd).items() if k.endswith(("Index", "Dtype"))]
    classes += [v for k, v in vars(pd.arrays).items() if k in pd.arrays.__all__]
    classes += [v for k, v in vars(pd.offsets).items() if k in pd.offsets.__all__]
    for cls in set(classes) - {pd.offsets.BaseOffset, pd.offsets.Tick}:
        assert load_constructor(f"{cls.__module__}:{cls.__qualname__}") is cls


@pytest.mark.parametrize("rows", [slice(10, None), slice(None, None, -1), slice(None, None, 2)])
@pytest.mark.parametrize("has_parent", [False, True])
def test_slice_of_a_table_keeps_its_layout(rows, has_parent):
    values = np.random.default_rng(0).normal(size=(1000, 7))
    table = pd.DataFrame(values)
    view, table = table.iloc[rows], table if has_parent else None
    restored = restore_copy({"view": view})["view"]
    assert restored.to_numpy().flags.f_contiguous == view.to_numpy().flags.f_contiguous
    assert restored.mean(axis=None) == view.mean(axis=None)
    assert restored.to_numpy().sum() == view.to_numpy().sum()


def test_write_splits_a_block_that_a_column_in_the_state_shares():
    def run_job(worker):
        state = {"table": pd.DataFrame(np.random.default_rng(0).normal(size=(50, 12)))}
        for step in worker.steps(state):
            if step == 0:
                state["column"] = state["table"][0]
                state["index"] = pd.Index(state["table"][5])
            if step > 2:
                state["table"].loc[step, [0, 3, 5][step - 3]] += 1
        block_count = len(state["table"]._mgr.blocks)
        sums = state["table"].sum(axis=1).tolist()
        return block_count, sums, state["column"].tolist(), state["index"].tolist()

    check_job(run_job)


def create_scores(seed):
    return pd.DataFrame(np.random.default_rng(seed).normal(size=(50, 12)))


@pytest.mark.parametrize("write_step", [1, 2, 4])
@pytest.mark.parametrize("use", ["column", "row", "rows", "dropped", "also in state"])
def test_write_splits_a_block_while_a_local_shares_it(use, write_step):
    def run_job(worker):
        state = {"table": create_scores(0), "counts": []}
        for step in worker.steps(state, process_local=["view"] * (write_step == 2)):
            if step == 0:
                table = state["table"]
                view = {"row": table.iloc[1], "rows": table[:5]}.get(use, table[0])
                state["column"] = table[1] if use == "also in state" else None
            if step == 2 and use in ("dropped", "also in state"):
                view = None  # noqa: F841
            if step == write_step:
                state["table"].loc[step, 3] += 1
            state["counts"].append(len(state["table"]._mgr.blocks))
        return state["counts"], state["table"].sum(axis=1).tolist()

    check_job(run_job, step_count=5)


def test_local_that_shared_a_block_cannot_be_read_after_a_resume():
    def run_job(worker):
        for step in worker.steps(state := {"table": create_scores(0)}):
            if step == 0:
                column = state["table"][0]
            column.sum()

    with pytest.raises(UsageError, match=r"the local run_job\.column held a pandas value"):
        LocalWorker(3, [1]).run_job(run_job)


def test_table_keeps_sharing_an_array_and_a_cell():
    def run_job(worker):
        state = {"array": np.zeros((3, 2)), "cell": []}
        state["table"] = pd.DataFrame(state["array"], copy=False)
        state["lists"] = pd.Series([state["cell"], []])
        for step in worker.steps(state):
            state["array"][0, 0] += step
            state["cell"].append(step)
        return state["table"].iloc[0, 0], state["lists"][0]

    check_job(run_job)


def test_write_does_not_reach_an_array_while_a_constant_shares_the_table():
    def run_job(worker):
        constant = pd.DataFrame({"weight": np.zeros(3)})
        state = {"table": constant.reset_index(drop=True)}
        for step in worker.steps(state, process_local=["constant", "state/table<layout>"]):
            if step == 0:
                state["first"] = state["table"]["weight"].to_numpy()
            if step == 4:
                state["table"].loc[0, "weight"] = 1.0
        return state["first"].tolist(), state["table"]["weight"].tolist()

    check_job(run_job)


def test_alias_of_a_categorical_follows_it():
    def run_job(worker):
        labels = pd.Categorical(["a"] * 6, ["a", "b"])
        state = {"labels": labels}
        for step in worker.steps(state):
            labels[step] = "ab"[step % 2]
        return list(state["labels"]), state["labels"] is labels

    check_job(run_job)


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
