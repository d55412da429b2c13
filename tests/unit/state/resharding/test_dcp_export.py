"""DCP exports of snapshots in memory, read back by PyTorch's own converter."""

import contextlib
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch.distributed.checkpoint.format_utils import dcp_to_torch_save
from torch.distributed.checkpoint.state_dict import get_optimizer_state_dict
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.distributed.tensor import Shard

from stepmark.errors import UsageError
from stepmark.export.dcp_writer import export_dcp
from stepmark.parts.layout import PartFooter, encode_footer
from stepmark.reader.shards import merge_shards
from stepmark.state import read_state
from tests.unit.state.resharding.test_torch_values import (
    create_model,
    create_training_state,
    distribute_values,
    run_steps,
    save_ranks,
    shard_model,
)


def export_parts(parts, tmp_path):
    def read_part(rank):
        state = bytes(parts.snapshots[rank])
        return memoryview(state + encode_footer(PartFooter(rank, 1, len(state), 0, 0, 0)))

    reader = SimpleNamespace(
        read_part=read_part, list_ranks=lambda rank: [rank], hold_lease=contextlib.nullcontext
    )
    export_dcp(reader, str(tmp_path / "export"), 0, overwrite=False)
    dcp_to_torch_save(tmp_path / "export", tmp_path / "state.pt")
    return torch.load(tmp_path / "state.pt", weights_only=False)


def assert_equal(actual, expected):
    torch.testing.assert_close(actual, expected, rtol=0, atol=0)


@pytest.mark.parametrize("has_tensor_parallelism", [False, True])
def test_uneven_shards_of_a_two_dimensional_mesh_are_whole(tmp_path, has_tensor_parallelism):
    def create_state(rank, _):
        state = shard_model((3, 2), has_tensor_parallelism)
        return {"optimizer": state["optimizer"], **state, "ids": np.arange(3) + rank}

    parts = save_ranks(6, create_state, run_steps)
    run_steps(reference := create_training_state(create_model()))
    merged = merge_shards(lambda rank: read_state(parts.snapshots[rank]), 0)
    assert_equal(merged["model"], reference["model"].state_dict())
    exported = export_parts(parts, tmp_path)
    expected = get_optimizer_state_dict(reference["model"], reference["optimizer"])
    assert_equal(exported["model"], reference["model"].state_dict())
    assert_equal(exported["optimizer"]["state"], expected["state"])
    assert exported["optimizer"]["param_groups"] == expected["param_groups"]
    assert exported["scheduler"] == reference["scheduler"].state_dict()
    assert exported["ids"].tolist() == [0, 1, 2]


def test_zero_partitions_of_several_modules_have_qualified_names(tmp_path):
    def create_state(*_):
        modules = {"encoder": torch.nn.Linear(2, 3), "decoder": torch.nn.Linear(3, 1)}
        scale = torch.ones(4, requires_grad=True)
        parameters = [*torch.nn.ModuleDict(modules).parameters(), scale]
        optimizer = ZeroRedundancyOptimizer(parameters, torch.optim.SGD, lr=1, momentum=0.5)
        return {**modules, "scale": scale, "optimizer": optimizer}

    def run_step(state, *_):
        for index, parameter in enumerate(state["optimizer"].param_groups[0]["params"]):
            parameter.grad = torch.full_like(parameter, index)
        state["optimizer"].optim.step()

    optimizer = export_parts(save_ranks(3, create_state, run_step), tmp_path)["optimizer"]
    names = ["encoder.weight", "encoder.bias", "decoder.weight", "decoder.bias", "scale"]
    assert optimizer["param_groups"][0]["params"] == names
    assert [optimizer["state"][name]["momentum_buffer"].mean() for name in names] == [0, 1, 2, 3, 4]


@pytest.mark.parametrize(
    ("create_state", "message"),
    [
        (lambda *_: {"a.b": 1, "a": {"b": 2}}, "duplicated flatten key a.b"),
        (lambda *_: {"pair": (distribute_values(torch.ones(4), (2,), [Shard(0)]),)}, r"pair\[0\]"),
    ],
)
def test_value_without_a_name_of_its_own_is_refused(tmp_path, create_state, message):
    with pytest.raises(UsageError, match=message):
        export_parts(save_ranks(2, create_state, lambda *_: None), tmp_path)
    assert not list(tmp_path.glob("export/*"))
