"""Objects of libraries, directly in the state, are restored completely or refused by name."""

import array
import collections
import io
import itertools
import queue
import types

import numpy as np
import pytest

from stepmark.errors import UsageError
from stepmark.state import compute_state_digests, encode_safetensors, read_state
from tests.unit.state.helpers import check_job, list_lost_names, take_snapshot


def test_typed_array_and_memory_files_are_refilled():
    def train(worker):
        state = [array.array("d", [1]), io.BytesIO(), io.StringIO(newline="\r\n")]
        values, data, text = state
        data.write(b"header")
        for step in worker.steps(state):
            values.append(step)
            data.write(b"%d.." % step)
            data.seek(-1, io.SEEK_CUR)
            print(step, file=text)
        return (
            values,
            data.getvalue(),
            text.getvalue(),
            encode_safetensors(read_state(take_snapshot(state))),
        )

    check_job(train, step_count=3)


@pytest.mark.parametrize("node_count", [20, 3000])
def test_networkx_graph_with_cached_views_is_restored(node_count):
    networkx = pytest.importorskip("networkx")

    def train(worker):
        graph = networkx.path_graph(node_count)
        for step in worker.steps([graph]):
            graph.add_edge(step, node_count + step, weight=step)
            graph.nodes[step]["size"] = graph.degree[step] + len(graph.edges)
        return (
            list(graph.edges(data=True)),
            list(graph.nodes(data=True)),
            compute_state_digests([graph]),
        )

    check_job(train, step_count=2)


class Window(collections.deque):
    pass


def test_namespace_and_deque_subclass_that_a_step_creates_are_restored():
    def train(worker):
        state = {}
        for step in worker.steps(state):
            state.setdefault("values", types.SimpleNamespace(recent=Window(maxlen=2)))
            state["values"].recent.append(step)
        return state

    check_job(train, step_count=3)


def test_factory_of_a_defaultdict_that_counts_is_named():
    def train(worker):
        state = {"ids": collections.defaultdict(itertools.count().__next__)}
        state["sizes"] = collections.defaultdict(lambda: len(state["sizes"]))
        for step in worker.steps(state):
            assert state["ids"][step] == state["sizes"][step]

    assert list_lost_names(train) == ["state/ids<factory>"]


@pytest.mark.parametrize(
    "create_value",
    [
        queue.PriorityQueue,
        lambda: iter([1]),
        lambda: [data := array.array("d", [1]), np.asarray(data)],
    ],
)
def test_value_that_cannot_be_restored_is_refused_by_key(create_value):
    with pytest.raises(UsageError, match=r"cannot save state\['value'\]"):
        take_snapshot({"value": create_value()})
