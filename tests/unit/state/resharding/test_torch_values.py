"""DDP, FSDP2 and DTensors. Each rank has PyTorch's fake process group, which moves no data."""

import contextlib

import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.distributed.tensor import DTensor, Partial, Replicate, Shard, distribute_tensor
from torch.distributed.tensor.debug import _clear_sharding_prop_cache
from torch.nn.parallel import DistributedDataParallel
from torch.testing._internal.distributed.fake_pg import FakeStore

from stepmark.errors import MismatchError
from stepmark.state.torch import dtensors
from tests.unit.state.resharding import resize_runs


@contextlib.contextmanager
def enter_rank(rank, world_size):
    dist.init_process_group("fake", rank=rank, world_size=world_size, store=FakeStore())
    try:
        yield
    finally:
        dist.destroy_process_group()
        dtensors._meshes.clear()
        dtensors._encode_mesh.cache_clear()
        _clear_sharding_prop_cache()


def save_ranks(*arguments):
    return resize_runs.save_ranks(*arguments, enter_rank=enter_rank)


def resize_ranks(*arguments, **options):
    return resize_runs.resize_ranks(*arguments, enter_rank=enter_rank, **options)


def create_model():
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(5, 7), nn.BatchNorm1d(7), nn.Linear(7, 2))


def create_training_state(model):
    optimizer = torch.optim.Adam(model.parameters(), lr=0.1)
    scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 1, 0.5)
    return {"model": model, "optimizer": optimizer, "scheduler": scheduler}


def select_shard(tensor, like):
    if not isinstance(like, DTensor):
        return tensor
    mesh, local = like.device_mesh, tensor
    splits = list(zip(like.placements, mesh.shape, mesh.get_coordinate(), strict=True))
    if hasattr(like.placements[0], "split_factor"):  # FSDP has divided the tensor-parallel shard.
        splits.reverse()
    for placement, count, index in splits:
        if hasattr(placement, "dim"):
            size = -(-local.shape[placement.dim] // count)
            local = local[
                (slice(None),) * placement.dim + (slice(index * size, (index + 1) * size),)
            ]
    return DTensor.from_local(
        local.contiguous(), mesh, like.placements, shape=like.shape, stride=like.stride()
    )


def run_steps(state, *_):
    generator = torch.Generator().manual_seed(1)
    for _ in range(2):
        for parameter in state["model"].parameters():
            gradient = torch.randn(parameter.shape, generator=generator)
            parameter.grad = select_shard(gradient, parameter)
        state["optimizer"].step()
        state["scheduler"].step()


def list_tensors(state):
    return [
        tensor.detach()
        for parameter in state["model"].parameters()
        for tensor in (parameter, parameter.grad, *state["optimizer"].state[parameter].values())
    ]


def check_training_state(state, *_):
    """Compare with an unsharded model that ran the same steps."""
    run_steps(reference := create_training_state(create_model()))
    for tensor, whole in zip(list_tensors(state), list_tensors(reference), strict=True):
        expected = select_shard(whole, tensor)
        if isinstance(tensor, DTensor):
            assert tensor.shape == whole.shape
            tensor, expected = tensor.to_local().flatten(), expected.to_local().flatten()
        assert torch.equal(tensor, expected)
    assert state["scheduler"].state_dict() == reference["scheduler"].state_dict()
    assert state["optimizer"].param_groups[0]["lr"] == 0.025


def create_ddp_state(*_, **options):
    model = DistributedDataParallel(create_model(), init_sync=False, **options)
    return create_training_state(model)


def run_steps_with_statistics(state, rank, _):
    run_steps(state)
    state["model"].module[1].running_mean += 1 + rank


def test_ddp_is_copied_with_the_buffers_of_rank_0():
    parts = save_ranks(4, create_ddp_state, run_steps_with_statistics)

    def check_rank(state, *_):
        check_training_state(state)
        assert state["model"].module[1].running_mean.tolist() == [1] * 7

    resize_ranks(parts, 3, create_ddp_state, read_result=check_rank)


def test_buffers_that_ddp_does_not_broadcast_need_a_function():
    def create_state(*_):
        return create_ddp_state(forward_sync_buffers=False)

    def run_steps_with_phase(state, *arguments):
        run_steps_with_statistics(state, *arguments)
        state["model"].module.phase = "main"

    parts = save_ranks(2, create_state, run_steps_with_phase)
    with pytest.raises(MismatchError, match=r"'model/module\.1\.running_mean' differs"):
        resize_ranks(parts, 3, create_state)

    def check_rank(state, *_):
        check_training_state(state)
        assert state["model"].module[1].running_mean.tolist() == [2] * 7
        assert state["model"].module.phase == "main"

    functions = {"model": lambda old: old[1]}
    resize_ranks(
        parts, 3, create_state, create_functions=lambda *_: functions, read_result=check_rank
    )


def test_attribute_that_differs_is_refused_unless_it_is_process_local():
    def run_logged_steps(state, rank, _):
        run_steps(state)
        state["model"].module.last_loss = torch.tensor(rank)

    parts, name = save_ranks(2, create_ddp_state, run_logged_steps), "module.last_loss"
    with pytest.raises(MismatchError, match=f'add "state/model<attributes>/{name}" to process_'):
        resize_ranks(parts, 3, create_ddp_state, replicated_keys=["model"])
    options = {"process_local": [f"state/model<attributes>/{name}"]}
    resize_ranks(parts, 3, create_ddp_state, read_result=check_training_state, **options)


def test_plain_model_needs_a_declaration_that_also_covers_its_optimizer():
    def create_state(*_):
        return create_training_state(create_model())

    parts = save_ranks(2, create_state, run_steps)
    with pytest.raises(MismatchError, match=r"key 'model', 'optimizer', 'scheduler'\."):
        resize_ranks(parts, 3, create_state)
    resize_ranks(
        parts, 3, create_state, replicated_keys=["model"], read_result=check_training_state
    )


def test_module_and_optimizer_of_each_rank_are_repartitioned():
    def create_state(_, world_size):
        return create_training_state(nn.Embedding(12 // world_size, 2))

    def run_step(state, rank, world_size):
        weight = state["model"].weight
        weight.data.zero_()
        weight.grad = torch.arange(24.0).reshape(12, 2).chunk(world_size)[rank] - 11.5
        state["optimizer"].step()
        state["scheduler"].step()

    def create_functions(rank, world_size):
        def select_rows(tensors):
            return torch.cat(list(tensors)).chunk(world_size)[rank]

        def merge_moments(old):
            state_dict = old[0]
            for name in ("exp_avg", "exp_avg_sq"):
                state_dict["state"][0][name] = select_rows(part["state"][0][name] for part in old)
            return state_dict

        return {
            "model": lambda old: {"weight": select_rows(part["weight"] for part in old)},
            "optimizer": merge_moments,
        }

    parts = save_ranks(4, create_state, run_step)
    options = {"replicated_keys": ["scheduler"], "create_functions": create_functions}
    for rank, state in enumerate(resize_ranks(parts, 3, create_state, **options)):
        run_step(expected := create_state(rank, 3), rank, 3)
        assert state["scheduler"].optimizer is state["optimizer"]
        assert state["scheduler"].state_dict() == expected["scheduler"].state_dict()
        assert torch.equal(state["model"].weight, expected["model"].weight)
        moments = (each["optimizer"].state_dict()["state"] for each in (state, expected))
        torch.testing.assert_close(*moments, rtol=0, atol=0)


@pytest.mark.parametrize("old_count", [2, 8], ids=["full", "empty partitions"])
def test_zero_needs_a_function_that_merges_its_partitions(old_count):
    def create_state(*_):
        model = DistributedDataParallel(create_model(), init_sync=False)
        optimizer = ZeroRedundancyOptimizer(model.parameters(), torch.optim.Adam, lr=0.1)
        return {"model": model, "optimizer": optimizer}

    def run_step(state, *_):
        for index, parameter in enumerate(state["model"].parameters()):
            parameter.grad = torch.full_like(parameter, 10.0 * index)
        state["optimizer"].optim.step()
        for parameter in state["model"].parameters():
            parameter.data.zero_()

    def merge_partitions(old):
        entries = {index: entry for part in old for index, entry in part["state"].items()}
        return {"state": entries, "param_groups": old[0]["param_groups"]}

    def read_moments(state, *_):
        entries = state["optimizer"].optim.state
        parameters = enumerate(state["model"].parameters())
        return {
            i: round(entries[p]["exp_avg"].mean().item()) for i, p in parameters if p in entries
        }

    parts = save_ranks(old_count, create_state, run_step)
    with pytest.raises(MismatchError, match="'optimizer' is a ZeroRedundancyOptimizer"):
        resize_ranks(parts, 3, create_state, replicated_keys=["optimizer"])
    functions = {"optimizer": merge_partitions}
    results = resize_ranks(
        parts, 3, create_state, create_functions=lambda *_: functions, read_result=read_moments
    )
    assert sorted(item for result in results for item in result.items()) == [
        (index, index) for index in range(6)
    ]

    def create_remembered_state(*_):
        states.append(create_state())
        return states[-1]

    def select_partition(old):
        optimizer = states[-1]["optimizer"]
        own = {id(p) for group in optimizer.optim.param_groups for p in group["params"]}
        parameters = [p for group in optimizer.param_groups for p in group["params"]]
        indexes, entries = {i for i, p in enumerate(parameters) if id(p) in own}, {}
        for rank in range(len(old)):
            entries |= old.read_entries(rank, indexes, ["state"])
        assert entries.keys() == indexes
        return {"state": entries} | old.read_entries(0, ["param_groups"])

    states, functions = [], {"optimizer": select_partition}
    options = {"create_functions": lambda *_: functions, "read_result": read_moments}
    assert resize_ranks(parts, 3, create_remembered_state, **options) == results


def create_mesh(shape):
    return init_device_mesh("cpu", shape, mesh_dim_names=("outer", "inner")[: len(shape)])


def shard_model(shape, has_tensor_parallelism=False):
    model, mesh = create_model(), create_mesh(shape)
    if has_tensor_parallelism:
        for layer, dimension in ((model[0], 0), (model[2], 1)):
            weight = distribute_tensor(
                layer.weight.detach(), mesh["inner"], [Shard(dimension)], src_data_rank=None
            )
            layer.weight = nn.Parameter(weight)
        mesh = mesh["outer"]
    return create_training_state(fully_shard(model, mesh=mesh))


@pytest.mark.parametrize(
    ("old_shape", "new_shape", "has_tensor_parallelism"),
    [
        ((4,), (3,), False),
        ((3,), (6,), False),
        ((1,), (2,), False),
        ((2, 2), (3,), False),
        ((3,), (2, 3), False),
        ((2, 2), (2, 3), True),
        ((3, 2), (1, 2), True),
    ],
)
def test_fsdp_with_adam_is_resharded(old_shape, new_shape, has_tensor_parallelism):
    old_count, new_count = (torch.Size(shape).numel() for shape in (old_shape, new_shape))

    def check_rank(state, *_):
        check_training_state(state)
        for parameter in state["model"]._get_fsdp_state()._fsdp_param_groups[0].fsdp_params:
            local = parameter.sharded_param.to_local().flatten()
            assert torch.equal(parameter._sharded_param_data[: len(local)], local)
        run_steps(state)

    parts = save_ranks(
        old_count, lambda *_: shard_model(old_shape, has_tensor_parallelism), run_steps
    )
    resize_ranks(
        parts,
        new_count,
        lambda *_: shard_model(new_shape, has_tensor_parallelism),
        read_result=check_rank,
    )


WHOLE_TENSOR = torch.arange(601 * 500.0).reshape(601, 500)


def distribute_values(tensor, shape, placements):
    return distribute_tensor(tensor.clone(), create_mesh(shape), placements, src_data_rank=None)


@pytest.mark.parametrize(
    ("old_placements", "new_placements"),
    [
        ([Shard(0), Shard(0)], [Shard(0), Shard(0)]),
        ([Shard(0), Shard(1)], [Shard(0), Shard(1)]),
        ([Shard(1), Replicate()], [Shard(0), Shard(1)]),
    ],
)
def test_rank_reads_only_a_part_of_a_dtensor(old_placements, new_placements):
    def create_state(_, world_size):
        shape, placements = (2, 2), old_placements
        if world_size == 6:
            shape, placements = (3, 2), new_placements
        return {"values": distribute_values(torch.zeros(601, 500), shape, placements)}

    def run_step(state, *_):
        state["values"] = select_shard(WHOLE_TENSOR.clone(), state["values"])
        state["alias"] = state["values"].detach()

    def check_rank(state, *_):
        expected = distribute_values(WHOLE_TENSOR, (3, 2), new_placements)
        assert state["values"].placements == expected.placements
        assert torch.equal(state["values"].to_local(), expected.to_local())
        assert state["alias"].to_local().data_ptr() == state["values"].to_local().data_ptr()
        assert sum(parts.read_sizes) < WHOLE_TENSOR.nbytes / 3

    parts = save_ranks(4, create_state, run_step)
    resize_ranks(parts, 6, create_state, read_result=check_rank)


def test_replicas_that_differ_are_refused():
    def create_state(_, world_size):
        placements = [Replicate(), Shard(0)]
        return {"values": distribute_values(torch.zeros(6), (world_size // 2, 2), placements)}

    parts = save_ranks(4, create_state, lambda s, rank, _: s["values"].to_local().add_(rank == 3))
    with pytest.raises(MismatchError, match="'values' differs between the old ranks 1 and 3"):
        resize_ranks(parts, 2, create_state)


def test_dtensor_on_a_part_of_the_ranks_needs_a_declaration():
    def create_state(_, world_size):
        mesh = create_mesh((world_size // 2, 2))["inner"]
        return {"values": distribute_tensor(torch.zeros(6), mesh, [Shard(0)], src_data_rank=None)}

    parts = save_ranks(4, create_state, lambda s, rank, _: s["values"].to_local().add_(rank % 2))
    with pytest.raises(MismatchError, match=r"no rule gives .* state key 'values'"):
        resize_ranks(parts, 6, create_state)
    states = resize_ranks(parts, 6, create_state, replicated_keys=["values"])
    assert [s["values"].to_local().tolist() for s in states] == [[0] * 3, [1] * 3] * 3


def test_partial_dtensor_needs_a_function():
    def create_state(_, world_size):
        return {"sum": DTensor.from_local(torch.zeros(2), create_mesh((world_size,)), [Partial()])}

    def create_functions(rank, world_size):
        def add_terms(old):
            total = sum(shard.local for shard in old) * (rank == 0)
            return DTensor.from_local(total, create_mesh((world_size,)), [Partial()])

        return {"sum": add_terms}

    parts = save_ranks(4, create_state, lambda state, *_: state["sum"].to_local().add_(1))
    with pytest.raises(MismatchError, match="'sum' is a DTensor with a Partial placement"):
        resize_ranks(parts, 3, create_state, replicated_keys=["sum"])
    states = resize_ranks(parts, 3, create_state, create_functions=create_functions)
    assert [state["sum"].to_local().tolist() for state in states] == [[4, 4], [0, 0], [0, 0]]


def test_shape_that_depends_on_the_worker_count_is_refused():
    def create_state(_, world_size):
        return {"rows": DTensor.from_local(torch.ones(2), create_mesh((world_size,)), [Shard(0)])}

    with pytest.raises(MismatchError, match=r"'rows' was saved with shape \(8,\)"):
        resize_ranks(save_ranks(4, create_state, lambda *_: None), 3, create_state)
