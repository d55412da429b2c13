"""Inspects a StatefulDataLoader's samplers, generators and `state_dict`."""

from typing import Any

import torch
from torch.utils.data import IterableDataset

from stepmark.state.codec.instances import get_class_name, get_package

_STANDARD_PACKAGES = ("torch", "torchdata", "builtins")


def list_components(loader: Any) -> list[Any]:
    inner_sampler = getattr(loader.batch_sampler, "sampler", None)
    components = [loader, loader.sampler, loader.batch_sampler, inner_sampler]
    for shard in (loader.sampler, loader.batch_sampler):
        if get_class_name(type(shard)) == "accelerate.data_loader:BatchSamplerShard":
            components += [shard.batch_sampler, getattr(shard.batch_sampler, "sampler", None)]
    return list({id(component): component for component in components}.values())


def list_generators(loader: Any) -> list[torch.Generator]:
    """Give a generator to each component that would otherwise draw from the global one."""
    generators = []
    for component in list_components(loader):
        if getattr(component, "generator", False) is None:
            component.generator = torch.Generator().manual_seed(torch.initial_seed())
        if isinstance(getattr(component, "generator", None), torch.Generator):
            generators.append(component.generator)
    return generators


def has_own_order(loader: Any) -> bool:
    """Whether the user's code orders the records. It then draws from EpochGenerators."""
    return isinstance(loader.dataset, IterableDataset) or any(
        get_package(type(sampler)) not in _STANDARD_PACKAGES
        for sampler in list_components(loader)[1:]
    )


def can_seek(loader_state: Any) -> bool:
    """False if torchdata would itself read batches again, which it miscounts for a stream."""
    state = loader_state
    if "_snapshot" in state:
        if state["_steps_since_snapshot"]:
            return False
        state = state["_snapshot"]["_worker_snapshots"]["worker_0"]
    stream_state = state["fetcher_state"]
    return (
        stream_state is None
        or stream_state["dataset_iter_state"] is not None
        or state["dataset_state"] is not None
    )
