"""Every supported kind of value can be exported, with the same bytes each time."""

import os

import pytest

import stepmark
from tests.cluster.harness import run_command

JOB = """
from typing import NamedTuple
import torch

class Result(NamedTuple):
    step: int

def train(worker):
    names = {f"name {index}" for index in range(20)}
    state = {"shape": torch.Size([2, 3]), "best": [Result(1)], "names": names}
    state["counts"] = {frozenset(names): 1}
    for _ in worker.steps(state, range(2)):
        pass
"""


def test_sizes_namedtuples_and_sets_are_exported(cluster, tmp_path):
    torch = pytest.importorskip("torch")
    from torch.distributed import checkpoint

    (tmp_path / "job.py").write_text(JOB)
    cluster.run(f"{tmp_path / 'job.py'}:train", workers=1, storage_nodes=3)
    assert stepmark.load_state(cluster.run_dir, merge=True)["shape"] == torch.Size([2, 3])

    def read_export(file_format, seed):
        directory = tmp_path / f"{file_format}-{seed}"
        options = ("--dir", cluster.run_dir, "--format", file_format)
        run_command("export", directory, *options, env=os.environ | {"PYTHONHASHSEED": seed})
        return {path.name: path.read_bytes() for path in directory.iterdir()}

    for file_format in ("safetensors", "dcp"):
        assert read_export(file_format, "1") == read_export(file_format, "2")
    checkpoint.load(state := {"best": None, "shape": None}, checkpoint_id=tmp_path / "dcp-1")
    assert state == {"best": [(1,)], "shape": (2, 3)}
