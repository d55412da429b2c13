"""A variable that the loop only reads is not named, whatever the read does inside a library."""

import copy
import datetime
import functools
import random
import sqlite3
import zoneinfo

import numpy as np
import pytest

from stepmark.state.variables.scipy_caches import read_lazy_properties
from tests.unit.state.helpers import LocalWorker, check_job, list_lost_names


def create_prices():
    pandas = pytest.importorskip("pandas")
    columns = {"price": [1.5, 2.5, 4.0], "shop": ["x", "y", "x"]}
    return pandas.DataFrame(columns, pandas.date_range("2025-03-01", periods=3))


def create_graph():
    return pytest.importorskip("networkx").path_graph(5)


def create_graph_of_subclass():
    class RoadMap(pytest.importorskip("networkx").DiGraph):
        pass

    return RoadMap(create_graph())


def create_database():
    connection = sqlite3.connect(":memory:")
    connection.executescript("CREATE TABLE t (x); INSERT INTO t VALUES (2)")
    return connection


def create_scipy_object(name, *arguments):
    module_name, _, class_name = name.partition(".")
    return getattr(pytest.importorskip(f"scipy.{module_name}"), class_name)(*arguments)


def bind_scipy_arguments(name, *arguments):
    return lambda: create_scipy_object(name, *copy.deepcopy(arguments))


def create_teacher():
    transformers = pytest.importorskip("transformers")
    transformers.set_seed(0)
    sizes = {"hidden_size": 8, "intermediate_size": 8, "num_attention_heads": 1}
    config = transformers.BertConfig(vocab_size=32, num_hidden_layers=1, **sizes)
    return transformers.BertModel(config).eval().requires_grad_(False)


def read_hidden_state(teacher, step):
    tokens = pytest.importorskip("torch").tensor([[step]])
    return teacher(tokens, output_hidden_states=True).hidden_states[1][0, 0, 0].item()


def train_with_constant(worker, create_constant, read_constant):
    constant = create_constant()
    for step in worker.steps(state := []):
        state.append(read_constant(constant, step))
    return repr(state)


POINTS = np.random.default_rng(0).random((12, 2))
SAMPLES = np.arange(6.0), POINTS[:6, 0]
READS = {
    **{
        name: (bind_scipy_arguments(f"sparse.{name}", np.eye(3)), lambda matrix, _: matrix.max())
        for name in ("csr_array", "csc_matrix", "bsr_array")
    },
    "coo_array": (
        bind_scipy_arguments("sparse.coo_array", ([1.0, 2.0], ([0, 1], [0, 1]))),
        lambda matrix, _: matrix.max(),
    ),
    "triangulation": (
        bind_scipy_arguments("spatial.Delaunay", POINTS),
        lambda mesh, step: (mesh.find_simplex(POINTS[step]), len(mesh.vertex_neighbor_vertices)),
    ),
    "diagram": (
        bind_scipy_arguments("spatial.Voronoi", POINTS),
        lambda diagram, _: len(diagram.ridge_dict),
    ),
    "vectorizer": (
        lambda: pytest.importorskip("sklearn.feature_extraction.text").HashingVectorizer(),
        lambda vectorizer, _: vectorizer.transform(["some words"]).indices.tolist(),
    ),
    "convex hull": (
        bind_scipy_arguments("spatial.ConvexHull", POINTS.reshape(8, 3)),
        lambda hull, _: hull.vertices.tolist(),
    ),
    "linear interpolator": (
        bind_scipy_arguments("interpolate.LinearNDInterpolator", POINTS, POINTS[:, 0]),
        lambda interpolator, step: interpolator(POINTS[step]),
    ),
    "polynomial interpolator": (
        bind_scipy_arguments("interpolate.BarycentricInterpolator", *SAMPLES),
        lambda interpolator, step: interpolator.derivative(step).shape,
    ),
    "linear operator": (
        lambda: pytest.importorskip("scipy.sparse.linalg").aslinearoperator(np.eye(2)),
        lambda operator, step: operator.rmatvec(POINTS[step]),
    ),
    "fourier transform": (
        bind_scipy_arguments("signal.ShortTimeFFT", np.ones(4), 2, 1),
        lambda transform, _: transform.stft(POINTS[:, 0]) * transform.fac_magnitude,
    ),
    "label": (create_prices, lambda prices, step: prices.loc[f"2025-03-0{1 + step}", "price"]),
    "groups": (
        lambda: create_prices().groupby("shop"),
        lambda groups, _: (groups.get_group("x")["price"].sum(), groups["price"].mean().tolist()),
    ),
    "graph": (create_graph, lambda graph, step: (graph.degree[step], list(graph.edges))),
    "graph subclass": (create_graph_of_subclass, lambda graph, step: graph.in_degree[step]),
    "database": (
        create_database,
        lambda database, _: database.execute("SELECT * FROM t").fetchone(),
    ),
    "teacher": (create_teacher, read_hidden_state),
    "shared zone": (
        lambda: zoneinfo.ZoneInfo("Europe/Oslo"),
        lambda zone, step: datetime.datetime.fromtimestamp(step * 10**6, zone),
    ),
    "shared index": (create_prices, lambda prices, step: prices["price"] * step),
    "shared timestamp": (create_prices, lambda prices, step: prices.index[step]),
}


@pytest.mark.parametrize("name", READS)
def test_constant_that_is_read_is_not_named(name):
    check_job(train_with_constant, *READS[name], step_count=3)


WRITES = {
    "sparse element": (
        bind_scipy_arguments("sparse.csr_array", np.eye(3)),
        lambda matrix, step: matrix.__setitem__((0, 0), matrix.max() + step),
    ),
    "sparse order": (  # `max` sorts the indices in place, which changes the rounding of a product.
        bind_scipy_arguments("sparse.csr_array", ([1.0, 2.0], [1, 0], [0, 2])),
        lambda matrix, _: matrix.max(),
    ),
    "cached array": (
        bind_scipy_arguments("spatial.Delaunay", POINTS),
        lambda mesh, step: mesh.transform.fill(step),
    ),
    "filter poles": (
        bind_scipy_arguments("signal.ZerosPolesGain", [1.0], [2.0], 1),
        lambda system, step: setattr(system, "poles", [step + 3.0]),
    ),
    "cell": (create_prices, lambda prices, step: prices.iloc.__setitem__((0, 0), step)),
    "edge": (create_graph, lambda graph, step: graph.edges[0, 1].update(weight=step)),
    "row": (create_database, lambda database, _: database.execute("DELETE FROM t").rowcount),
    "table": (
        create_database,
        lambda database, step: database.execute(f"CREATE TABLE t{step} AS SELECT 1").rowcount,
    ),
    "hook": (create_teacher, lambda teacher, _: teacher.register_forward_hook(print).id),
}


@pytest.mark.parametrize("name", WRITES)
def test_write_beside_a_cache_is_named(name):
    assert list_lost_names(train_with_constant, *WRITES[name]) == ["constant"]


def test_scipy_cache_of_an_array_of_the_state_is_named():
    def train(worker):
        state = {"points": POINTS.copy()}
        mesh = create_scipy_object("spatial.Delaunay", state["points"])
        for _ in worker.steps(state):
            state["points"] += 0.01 * mesh.find_simplex([0.5, 0.5])

    assert list_lost_names(train) == ["mesh"]


def test_unread_property_of_a_triangulation_is_computed_once():
    mesh = create_scipy_object("spatial.Delaunay", POINTS)
    assert read_lazy_properties(mesh)[0] is read_lazy_properties(mesh)[0]


def test_check_leaves_an_incremental_triangulation_open():
    mesh = create_scipy_object("spatial.Delaunay", POINTS, False, True)
    LocalWorker(2).run_job(train_with_constant, lambda: mesh, lambda *_: None)
    mesh.add_points([[2.0, 2.0]])
    assert mesh.npoints == len(POINTS) + 1


def test_cached_property_of_the_job_is_named():
    class Sampler:
        @functools.cached_property
        def rng(self):
            return random.Random(0)

    arguments = lambda: [Sampler()], lambda samplers, _: samplers[0].rng.random()
    assert list_lost_names(train_with_constant, *arguments, kill_step=1) == ["constant"]
