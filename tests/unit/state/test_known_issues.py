"""Faults that remain after partial fixes. The README's known issues describe them."""

import bz2
import os
from contextlib import suppress

import numpy as np
import pytest

from stepmark.errors import MismatchError
from tests.unit.state.helpers import LocalWorker, LostVariablesError, check_job

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


def check_exact_or_refused(job, *arguments):
    with suppress(LostVariablesError):
        check_job(job, *arguments)


def test_list_of_a_listed_constant_keeps_its_identity():
    def run_job(worker):
        routes, state = [[0], [1]], {}
        for _ in worker.steps(state, process_local=["routes"]):
            state.setdefault("best", routes[1])
            state["is_same"] = state["best"] is routes[1]
        return state["is_same"]

    check_exact_or_refused(run_job)


@pytest.mark.parametrize("use", ["cache", "view"])
def test_constant_is_not_named(use):
    spatial = pytest.importorskip("scipy.spatial")

    def run_job(worker):
        points, state = np.random.default_rng(0).random((9, 2)), {}
        diagram = spatial.Voronoi(points.copy())
        for step in worker.steps(state):
            state["last"] = len(diagram.ridge_dict) if use == "cache" else points[step]

    try:
        check_job(run_job)
    except LostVariablesError as error:
        raise AssertionError(f"{error.args} never change") from error


def test_progress_in_a_compressor_is_not_lost():
    def run_job(worker):
        compressor = bz2.BZ2Compressor()
        for step in worker.steps({}):
            compressor.compress(bytes([step]))
        return bz2.decompress(compressor.flush())

    check_exact_or_refused(run_job)


def test_progress_in_the_environment_is_not_lost(monkeypatch):
    def run_job(worker):
        os.environ["STEPMARK_TEST_PHASE"] = "warm-up"
        for step in worker.steps({}):
            if step == 1:
                os.environ["STEPMARK_TEST_PHASE"] = "main"
        return os.environ["STEPMARK_TEST_PHASE"]

    monkeypatch.setenv("STEPMARK_TEST_PHASE", "")
    check_exact_or_refused(run_job)


def test_repeated_step_adds_once_to_a_mapped_file(tmp_path):
    def run_job(worker):
        counts = np.memmap(tmp_path / "counts", np.int64, "r+")
        for _ in worker.steps({}):
            counts += 1
        return int(counts[0])

    (tmp_path / "counts").write_bytes(bytes(8))
    (first := LocalWorker(3, kill_steps=[-1])).run_job(run_job)
    with suppress(LostVariablesError):
        for _ in range(2):  # The first process is killed after step 3, before its snapshot.
            second = LocalWorker(4)
            second.snapshot = first.snapshot
            assert second.run_job(run_job) == 4


def test_reordered_list_keeps_its_values():
    def run_job(worker, names):
        state = {"totals": [np.zeros(1) for _ in names]}
        for _ in worker.steps(state):
            state["totals"][names.index("gains")] += 1
        return state["totals"][names.index("gains")].item()

    (first := LocalWorker(3, kill_steps=[-1], program="old")).run_job(run_job, ["gains", "losses"])
    second = LocalWorker(6, program="new")
    second.snapshot = first.snapshot
    with suppress(MismatchError):
        assert second.run_job(run_job, ["losses", "gains"]) == 6


def test_refreshed_secret_with_an_unusual_name_is_not_saved():
    class Client:
        def state_dict(self):
            return {}

        def load_state_dict(self, _state):
            pass

    def run_job(worker):
        state = {"client": Client()}
        for _ in worker.steps(state):
            state["client"].header_value = "a refreshed secret"

    (worker := LocalWorker(2, kill_steps=[-1])).run_job(run_job)
    assert b"a refreshed secret" not in bytes(worker.snapshot)
