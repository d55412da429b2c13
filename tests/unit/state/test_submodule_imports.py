"""A resume imports a library's submodule only if the job or the library would do so."""

import importlib
import logging
import multiprocessing.util
import sys
import threading

import pytest

from stepmark.state.codec.library_objects import PureDataFinder
from stepmark.state.codec.placeholders import UnsavedValue
from tests.unit.state.helpers import LocalWorker

LAZY_SOURCE = """
import importlib

def __getattr__(name):
    if name != "lazy_part":
        raise AttributeError(name)
    return importlib.import_module(f"{__name__}.{name}")
"""
MODULE_NAMES = [f"geometry_library.{name}_part" for name in ("imported", "lazy", "unused")]


@pytest.fixture(autouse=True)
def library(tmp_path, monkeypatch):
    (directory := tmp_path / "site-packages" / "geometry_library").mkdir(parents=True)
    (directory / "__init__.py").write_text(LAZY_SOURCE)
    for name in MODULE_NAMES:
        (directory / f"{name.partition('.')[2]}.py").write_text("class Point:\n    pass\n")
    monkeypatch.syspath_prepend(directory.parent)
    importlib.import_module("geometry_library")
    yield
    unload_submodules()
    del sys.modules["geometry_library"]


def unload_submodules():
    for name in MODULE_NAMES:
        sys.modules.pop(name, None)
        vars(sys.modules["geometry_library"]).pop(name.partition(".")[2], None)


def create_points():
    from geometry_library.imported_part import Point

    return [Point(), *(importlib.import_module(name).Point() for name in MODULE_NAMES[1:])]


def test_checkpoint_alone_cannot_choose_a_submodule():
    def train(worker):
        for _ in worker.steps(state := []):
            state += create_points()
        return [type(point).__name__ for point in state]

    (worker := LocalWorker(1, [-1])).run_job(train)
    unload_submodules()
    assert worker.run_job(train) == ["Point", "Point", "UnsavedValue"]
    assert [name in sys.modules for name in MODULE_NAMES] == [True, True, False]


@pytest.mark.parametrize("cls", [threading.Thread, multiprocessing.util.Finalize, logging.Filter])
def test_checkpoint_cannot_create_a_process_resource(cls, monkeypatch):
    def train(worker):
        for _ in worker.steps(state := []):
            state.append(object.__new__(cls))
        return type(state[0])

    with monkeypatch.context() as patch:  # An unmodified writer refuses these classes.
        patch.setattr(PureDataFinder, "is_pure_data", lambda _, value: type(value) is cls)
        (worker := LocalWorker(1, kill_steps=[-1])).run_job(train)
    assert worker.run_job(train) is UnsavedValue
