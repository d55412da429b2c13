"""A table of `torch.distributed` calls, tensor kinds and groups, for Stepmark's backend and Gloo.

A call gets the group's members and a function that gives a tensor the kind under test. It returns
its result and what a plain computation expects. Elements are small integers, so every order of
addition gives the same bits.
"""

import itertools
import json
import math
import sys
import time
import warnings
from pathlib import Path

import torch
import torch.distributed as dist
import torch.distributed._functional_collectives as functional
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.tensor import DTensor, Partial, Replicate, Shard

WORLD_SIZE = 3
GROUP_MEMBERS = {"world": [0, 1, 2], "subgroup": [0, 2], "single": [1], "destroyed": [1, 2]}
SHAPES = {"vector": (6,), "matrix": (6, 2), "empty": (0, 2), "large": (6, 20_000)}
ROOTED_CALLS = ("broadcast", "reduce", "gather", "scatter", "broadcast_objects")


class Case:
    def __init__(self, group, members, shape, dtype, convert):
        self.group, self.members, self.shape = group, members, shape
        self.dtype, self.convert = dtype, convert
        self.rank, self.root = dist.get_rank(), members[-1]
        self.index = members.index(self.rank) if self.rank in members else 0

    def get_term(self, rank):
        elements = (torch.arange(math.prod(self.shape)) + 3 * rank) % 7 + 1
        return elements.to(self.dtype).reshape(self.shape)

    def list_terms(self):
        return [self.get_term(rank) for rank in self.members]

    def create_input(self):
        return self.convert(self.get_term(self.rank))

    def create_output(self, expected):
        return self.convert(torch.zeros_like(expected))

    def split(self, tensor):
        return list(tensor.tensor_split(len(self.members)))


def all_reduce(case, operation=dist.ReduceOp.SUM, combine=sum):
    dist.all_reduce(tensor := case.create_input(), operation, case.group)
    return [tensor], [combine(case.list_terms())]


def all_reduce_maximum(case):
    return all_reduce(case, dist.ReduceOp.MAX, lambda terms: torch.stack(terms).amax(0))


def all_reduce_asynchronously(case):
    dist.all_reduce(tensor := case.create_input(), group=case.group, async_op=True).wait()
    return [tensor], [sum(case.list_terms())]


def broadcast(case):
    dist.broadcast(tensor := case.create_input(), case.root, case.group)
    return [tensor], [case.get_term(case.root if case.rank in case.members else case.rank)]


def broadcast_objects(case):
    dist.broadcast_object_list(values := [case.get_term(case.rank)], case.root, case.group)
    return values, [case.get_term(case.root if case.rank in case.members else case.rank)]


def reduce(case):
    dist.reduce(tensor := case.create_input(), case.root, group=case.group)
    return ([tensor], [sum(case.list_terms())]) if case.rank == case.root else ([], [])


def gather(case):
    expected = case.list_terms() if case.rank == case.root else []
    outputs = list(map(case.create_output, expected))
    dist.gather(case.create_input(), outputs or None, case.root, case.group)
    return outputs, expected


def scatter(case):
    inputs = list(map(case.convert, case.list_terms())) if case.rank == case.root else None
    output = case.create_output(expected := case.get_term(case.rank))
    dist.scatter(output, inputs, case.root, case.group)
    return ([output], [expected]) if case.rank in case.members else ([], [])


def all_gather(case):
    outputs = list(map(case.create_output, expected := case.list_terms()))
    dist.all_gather(outputs, case.create_input(), case.group)
    return outputs, expected


def all_gather_into_one_output(case):
    """Only the root's outputs are aliases of each other."""
    outputs = list(map(case.create_output, expected := case.list_terms()))
    if case.rank == case.root:
        outputs, expected = outputs[-1:] * len(outputs), expected[-1:] * len(outputs)
    dist.all_gather(outputs, case.create_input(), case.group)
    return outputs, expected


def all_gather_unevenly(case):
    expected = [case.get_term(rank)[: 2 * (rank == case.root)].clone() for rank in case.members]
    outputs = list(map(case.create_output, expected))
    dist.all_gather(outputs, case.convert(expected[case.index].clone()), case.group)
    return outputs, expected


def all_gather_into_tensor(case):
    output = case.create_output(expected := torch.cat(case.list_terms()))
    dist.all_gather_into_tensor(output, case.create_input(), case.group)
    return [output], [expected]


def reduce_scatter(case):
    output = case.create_output(expected := case.split(sum(case.list_terms()))[case.index])
    inputs = [case.convert(chunk.clone()) for chunk in case.split(case.get_term(case.rank))]
    dist.reduce_scatter(output, inputs, group=case.group)
    return [output], [expected]


def reduce_scatter_tensor(case):
    output = case.create_output(expected := case.split(sum(case.list_terms()))[case.index])
    dist.reduce_scatter_tensor(output, case.create_input(), group=case.group)
    return [output], [expected]


def all_to_all(case):
    expected = [case.split(term)[case.index] for term in case.list_terms()]
    inputs = [case.convert(chunk.clone()) for chunk in case.split(case.get_term(case.rank))]
    dist.all_to_all(outputs := list(map(case.create_output, expected)), inputs, case.group)
    return outputs, expected


def all_to_all_single(case):
    expected = torch.cat([case.split(term)[case.index] for term in case.list_terms()])
    output = case.create_output(expected)
    dist.all_to_all_single(output, case.create_input(), group=case.group)
    return [output], [expected]


def send_in_ring(case):
    if len(case.members) == 1:
        return [], []
    source, target = (case.members[(case.index + d) % len(case.members)] for d in (-1, 1))
    output = case.create_output(expected := case.get_term(source))
    sending = dist.isend(case.create_input(), target, case.group)
    dist.recv(output, source, case.group)
    sending.wait()
    return [output], [expected]


CALLS = [
    *(all_reduce, all_reduce_maximum, all_reduce_asynchronously, reduce),
    *(broadcast, broadcast_objects, gather, scatter),
    *(all_gather, all_gather_into_one_output, all_gather_unevenly, all_gather_into_tensor),
    *(reduce_scatter, reduce_scatter_tensor, all_to_all, all_to_all_single, send_in_ring),
]


class TaggedTensor(torch.Tensor):
    pass


def create_kinds():
    mesh = init_device_mesh("cpu", (WORLD_SIZE,))
    own_group = [dist.new_group([rank]) for rank in range(WORLD_SIZE)][dist.get_rank()]

    def create_asynchronous(tensor):
        result = functional.all_reduce(tensor, "sum", own_group)
        assert isinstance(result, functional.AsyncCollectiveTensor)
        return result

    def create_distributed(placement):
        return lambda tensor: DTensor.from_local(tensor, mesh, [placement])

    return {
        "plain": lambda tensor: tensor,
        "offset": lambda tensor: torch.cat([tensor, tensor])[len(tensor) :],
        "strided": lambda tensor: torch.stack([tensor, tensor], -1)[..., 0],
        "subclass": lambda tensor: tensor.as_subclass(TaggedTensor),
        "asynchronous": create_asynchronous,
        "replicated": create_distributed(Replicate()),
        "sharded": create_distributed(Shard(0)),
        "partial": create_distributed(Partial()),
    }


def run_table(directory):
    """Write "equal", "wrong" or the exception's type for each case."""
    warnings.simplefilter("ignore")
    kinds, verdicts = create_kinds(), {}
    layouts = [(name, torch.float32) for name in SHAPES] + [("matrix", torch.bfloat16)]
    for group_name, members in GROUP_MEMBERS.items():
        group = None if group_name == "world" else dist.new_group(members)
        if group_name == "destroyed":
            dist.barrier(group)
            dist.destroy_process_group(group)
        for call, kind, (shape, dtype) in itertools.product(CALLS, kinds, layouts):
            name = call.__name__
            is_called = dist.get_rank() in members or name in ROOTED_CALLS
            if group_name == "destroyed":  # PyTorch no longer translates its ranks.
                is_called = is_called and kind == "plain" and name.startswith("all_reduce")
            if not is_called:
                continue
            try:
                actual, expected = call(Case(group, members, SHAPES[shape], dtype, kinds[kind]))
                actual = [getattr(tensor, "_local_tensor", tensor) for tensor in actual]
                pairs = zip(actual, expected, strict=True)
                verdict = "equal" if all(torch.equal(*pair) for pair in pairs) else "wrong"
            except Exception as error:
                verdict = f"{type(error).__name__}: {error}"[:150]
            verdicts[f"{name} {kind} {shape} {dtype} {group_name}"] = verdict
    dist.barrier()
    Path(directory, f"{dist.get_backend()}-{dist.get_rank()}.json").write_text(json.dumps(verdicts))


def run_table_in_job(worker):
    from stepmark.integrations.torch import init_process_group

    init_process_group(worker)
    for _ in worker.steps({}, range(1), save_variables=False):
        run_table(worker.args[0])


def exchange_wrappers(worker):
    """The worker's collectives take a wrapper whose value this rank has, and name the others."""
    import pytest

    import stepmark
    from stepmark.integrations.torch import init_process_group

    init_process_group(worker)
    kinds, value = create_kinds(), torch.arange(6.0).reshape(3, 2)
    for _ in worker.steps({}, range(1), save_variables=False):
        for kind in ("replicated", "asynchronous", "subclass"):
            for term in (value, value.t(), value[1, 1]):
                tensor = kinds[kind](term.clone())
                assert torch.equal(worker.all_reduce(tensor), term * WORLD_SIZE)
                assert torch.equal(worker.all_reduce({"a": tensor})["a"], term * WORLD_SIZE)
                assert torch.equal(worker.broadcast(tensor, root=1), term)
                assert all(torch.equal(other, term) for other in worker.all_gather(tensor))
        for kind, remedy in (("sharded", "full_tensor"), ("partial", "to_local")):
            tensor = kinds[kind](value.clone())
            for collective in (worker.all_reduce, worker.all_gather):
                with pytest.raises(stepmark.UsageError, match=f"DTensor.*{remedy}"):
                    collective(tensor)
            assert torch.equal(worker.all_reduce(tensor.to_local()), value * WORLD_SIZE)
            assert worker.all_reduce(tensor.full_tensor()).sum() == value.sum() * WORLD_SIZE**2


def create_group_for_each_phase(worker):
    import psutil

    from stepmark.integrations.torch import init_process_group

    descriptor_counts = []
    for phase in range(6):
        init_process_group(worker)
        group = dist.new_group([0, 1], use_local_synchronization=True)
        for _ in worker.steps({}, range(1), last_phase=phase == 5, save_variables=False):
            dist.all_reduce(total := torch.ones(1))
            dist.all_reduce(total, group=group)
            assert total.item() == 4
        descriptor_counts.append(psutil.Process().num_fds())
        time.sleep(0.2 * (worker.rank == 0))  # Rank 1 connects to the next group meanwhile.
        dist.destroy_process_group()
    assert min(descriptor_counts[3:]) < descriptor_counts[1] + 6, descriptor_counts


if __name__ == "__main__":
    store = f"file://{sys.argv[1]}/store"
    dist.init_process_group("gloo", store, world_size=WORLD_SIZE, rank=int(sys.argv[2]))
    run_table(sys.argv[1])
    dist.destroy_process_group()
