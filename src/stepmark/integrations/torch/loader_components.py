"""Inspects a StatefulDataLoader's samplers, generators and `state_dict`."""

import weakref
from collections.abc import Iterable
from typing import Any

import torch
from torch.utils.data import Dataset, IterableDataset, Sampler

from stepmark.data.rules import apply_rule, get_rules_version
from stepmark.errors import UsageError
from stepmark.state.codec.instances import get_class_name, get_package

_STANDARD_PACKAGES = ("torch", "torchdata", "builtins")
_INJECTION_DEFECT = (
    "the sampler {} gets a generator in place of None, so that ranks with different seeds may "
    "skip and repeat records"
)
_unseeded_indexes: weakref.WeakKeyDictionary[Any, set[int]] = weakref.WeakKeyDictionary()
"""By loader, the indexes of the components to which list_generators has given no generator."""


def list_components(loader: Any) -> list[Any]:
    """Return the loader, its samplers, and those that they hold as `sampler`."""
    components = {id(component): component for component in _list_outer_components(loader)}
    pending = list(components.values()) if get_rules_version() > 1 else []
    while pending:
        if id(inner := getattr(pending.pop(0), "sampler", None)) not in components:
            components[id(inner)] = inner
            pending.append(inner)
    return list(components.values())


def _list_outer_components(loader: Any) -> list[Any]:
    inner_sampler = getattr(loader.batch_sampler, "sampler", None)
    components = [loader, loader.sampler, loader.batch_sampler, inner_sampler]
    for shard in (loader.sampler, loader.batch_sampler):
        if get_class_name(type(shard)) == "accelerate.data_loader:BatchSamplerShard":
            components += [shard.batch_sampler, getattr(shard.batch_sampler, "sampler", None)]
    return list({id(component): component for component in components}.values())


def set_epoch(loader: Any, epoch: int) -> None:
    """An outer object is called last, so that it decides the epoch of those inside it."""
    outer = [*_list_outer_components(loader), loader.dataset]
    nested = [inner for inner in _list_nested_components(outer) if hasattr(inner, "set_epoch")]
    names = ", ".join(dict.fromkeys(type(inner).__name__ for inner in nested))
    if nested and not apply_rule(2, f"TorchLoader never calls set_epoch of the nested {names}"):
        nested = []
    for component in (*reversed(nested), *outer):
        if hasattr(component, "set_epoch"):
            component.set_epoch(epoch)


def _list_nested_components(outer: list[Any]) -> list[Any]:
    """An object with `set_epoch` is responsible for what it holds, except for its `sampler`."""
    components, known_ids = outer[1:], set(map(id, outer))
    for component in components:  # It grows.
        fields = getattr(component, "__dict__", {})
        is_responsible = hasattr(component, "set_epoch")
        for field in [fields.get("sampler")] if is_responsible else fields.values():
            for inner in _list_items(field):
                if id(inner) not in known_ids and _is_component(inner):
                    known_ids.add(id(inner))
                    components.append(inner)
    return components[len(outer) - 1 :]


def _list_items(value: Any) -> Iterable[Any]:
    """A container may have millions of records, so its first item stands for the others."""
    items = value.values() if isinstance(value, dict) else value
    if isinstance(value, dict | list | tuple) and _is_component(next(iter(items), None)):
        return list(items)
    return [value]


def _is_component(value: object) -> bool:
    cls = type(value)
    is_iterable = hasattr(cls, "__iter__") or hasattr(cls, "__getitem__")
    return issubclass(cls, Sampler | Dataset) or (is_iterable and hasattr(cls, "set_epoch"))


def list_generators(loader: Any) -> list[torch.Generator]:
    """Give a generator to each of PyTorch's components that would draw from the global one.

    For a user's sampler, a `generator` of None may mean something else, such as the epoch's seed.
    A generator that such a sampler creates later is not listed: it is one of its variables.
    """
    generators, unseeded_indexes = [], _unseeded_indexes.setdefault(loader, set())
    for index, component in enumerate(list_components(loader)):
        if _lacks_generator(component) and not (
            component is not loader
            and _has_own_sampler(loader)
            and apply_rule(2, _INJECTION_DEFECT.format(type(component).__name__))
        ):
            component.generator = torch.Generator().manual_seed(torch.initial_seed())
        if not isinstance(getattr(component, "generator", None), torch.Generator):
            unseeded_indexes.add(index)
        elif index not in unseeded_indexes or get_rules_version() == 1:
            generators.append(component.generator)
    return generators


def list_late_generators(loader: Any) -> list[torch.Generator]:
    """Return the samplers' generators that list_generators omits, except for the global one."""
    known_ids = set(map(id, [torch.default_generator, *list_generators(loader)]))
    values = (getattr(component, "generator", None) for component in list_components(loader))
    generators = {id(value): value for value in values if isinstance(value, torch.Generator)}
    return [value for identity, value in generators.items() if identity not in known_ids]


def list_loop_generators(loader: Any) -> list[torch.Generator]:
    """Return those from which the loop may draw, in the order of a cursor's `generator_states`."""
    return [*list_generators(loader), *list_late_generators(loader)]


def choose_order_seed(loader: Any) -> int | None:
    """Return the seed for the global draws of samplers to which list_generators gave none."""
    return torch.initial_seed() if any(map(_lacks_generator, list_components(loader))) else None


def has_own_order(loader: Any) -> bool:
    """Whether the user's code orders the records. It then draws from EpochGenerators."""
    return isinstance(loader.dataset, IterableDataset) or _has_own_sampler(loader)


def _has_own_sampler(loader: Any) -> bool:
    samplers = list_components(loader)[1:]
    return any(get_package(type(sampler)) not in _STANDARD_PACKAGES for sampler in samplers)


def _lacks_generator(component: object) -> bool:
    return getattr(component, "generator", False) is None


def can_seek(loader_state: Any) -> bool:
    """False if torchdata would itself read batches again, which it miscounts for a stream."""
    state = loader_state
    if state.get("_iterator_finished"):  # torchdata would begin the next epoch.
        return False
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


def pop_loaded_position(loader: Any) -> dict[str, Any]:
    """Remove and return a state_dict that the job has loaded, if it lies inside an epoch.

    Raise UsageError unless it belongs to a stream that can continue from it in epoch 0.
    """
    iterator = loader._iterator if loader._initial_iter_for_state_dict else None
    if iterator is not None and iterator._num_yielded and not iterator._finished:
        _refuse_position("that a later call of state_dict has consumed")
    state: dict[str, Any] = loader.next_iter_state or {}
    if "_snapshot" in state:
        batch_count = state["_snapshot"]["_snapshot_step"] + state["_steps_since_snapshot"]
    else:
        batch_count = state.get("_num_yielded")
    if not batch_count or state.get("_iterator_finished"):
        return {}
    if not isinstance(loader.dataset, IterableDataset):
        _refuse_position("in a dataset that is not an IterableDataset")
    elif hasattr(loader.dataset, "set_epoch") and getattr(loader.dataset, "epoch", None):
        _refuse_position("in a stream whose epoch is not 0")
    loader.next_iter_state = None
    return state


def _refuse_position(description: str) -> None:
    if apply_rule(3, f"TorchLoader misapplies a loaded position {description}"):
        raise UsageError(
            f"TorchLoader cannot continue from a loaded position {description}. Remove the call "
            "of loader.load_state_dict: a resume restores the position without it. To omit the "
            "first N batches of epoch 0, begin the loop with `if batch.step < N: continue`"
        )
