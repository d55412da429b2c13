"""Reads one epoch of a StatefulDataLoader, from its start or from a `state_dict`."""

import copy
import sys
from contextlib import AbstractContextManager, nullcontext
from typing import Any

import numpy as np
import torch
from torch.utils.data import IterableDataset, get_worker_info

from stepmark.data.digests import compute_value_digest
from stepmark.integrations.torch.generator_use import EpochGenerators
from stepmark.integrations.torch.loader_variables import VariableMonitor
from stepmark.integrations.torch.process_seeds import BatchSeeder
from stepmark.state.codec.generators import get_global_states
from stepmark.state.codec.instances import get_package

END = object()
_STANDARD_PACKAGES = ("torch", "torchdata", "builtins")


def list_components(loader: Any) -> list[Any]:
    inner_sampler = getattr(loader.batch_sampler, "sampler", None)
    components = (loader, loader.sampler, loader.batch_sampler, inner_sampler)
    return list({id(component): component for component in components}.values())


def list_generators(loader: Any) -> list[torch.Generator]:
    """Give a generator to each component that would otherwise draw from the global one."""
    generators = []
    for component in list_components(loader):
        if getattr(component, "generator", END) is None:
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
    """False for a stream without `state_dict`, which torchdata would read again and miscount."""
    state = loader_state
    if "_snapshot" in state:
        state = state["_snapshot"]["_worker_snapshots"]["worker_0"]
    stream_state = state["fetcher_state"]
    return (
        stream_state is None
        or stream_state["dataset_iter_state"] is not None
        or state["dataset_state"] is not None
    )


class EpochReader:
    """One pass over `loader`.

    Args:
        seeds: The initial seeds of list_generators(loader).
        keys: The seeds of this epoch's global generators.
        loader_state: What save_state returned, or an empty dict for the start of the epoch.
    """

    def __init__(
        self,
        loader: Any,
        monitor: VariableMonitor,
        epoch: int,
        seeds: list[int],
        keys: list[int],
        loader_state: dict[str, Any],
    ) -> None:
        self._loader = loader
        self._monitor = monitor
        self._is_iterable = isinstance(loader.dataset, IterableDataset)
        self._has_own_order = has_own_order(loader)
        self._saved_state = loader_state
        """The loader's state after the last batch. Empty if it has not been copied yet."""
        self._process_changes: dict[int, dict[str, int]] = {}
        self._has_read = False
        # Key the generators by epoch: torchdata does not restore them for later epochs.
        for index, (generator, seed) in enumerate(zip(list_generators(loader), seeds, strict=True)):
            generator.manual_seed(
                int(np.random.SeedSequence([seed, epoch, index]).generate_state(1)[0])
            )
        self._generators = EpochGenerators(epoch, keys)
        with self._generators.activate():
            for component in (*list_components(loader), loader.dataset):
                if hasattr(component, "set_epoch"):
                    component.set_epoch(epoch)
            self._iterator = self._create_iterator(copy.deepcopy(loader_state))

    @property
    def has_ended(self) -> bool:
        return self._iterator is None

    def read_records(self, may_end: bool) -> Any:
        """Return the next batch, or END."""
        if self.has_ended:
            return END
        with self._activate_generators():
            if may_end:  # The state of an exhausted loader would resume at the next epoch.
                self._copy_state()
            records: Any = next(self._iterator, END)
        if records is END:
            self._iterator = None
            return END
        if not self._has_read:
            self._monitor.record_counters(self._get_user_iterator())
        self._saved_state, self._has_read = {}, True
        if self._loader.num_workers:
            records, process_index, changes = records
            self._process_changes[process_index] = changes
        return records

    def save_state(self) -> dict[str, Any]:
        if not self._saved_state:
            with self._activate_generators():
                self._copy_state()
        return self._saved_state

    def compute_changes(self) -> dict[str, dict[str, int]]:
        """Return the changed variables of this process and of each that has delivered a batch."""
        changes = self._monitor.compute_changes(self._get_user_iterator())
        changes["a global generator"] = compute_value_digest(self._generators.states)
        processes = {f"loader process {i}": other for i, other in self._process_changes.items()}
        return {"the worker": changes, **processes}

    def close(self) -> None:
        if self._loader.num_workers and not self.has_ended:
            self._iterator._shutdown_workers()
        self._iterator = None
        self._loader.load_state_dict({})  # Releases the loader's reference to the iterator.

    def _activate_generators(self) -> AbstractContextManager[None]:
        return self._generators.activate() if self._has_own_order else nullcontext()

    def _copy_state(self) -> None:
        self._saved_state = self._saved_state or copy.deepcopy(self._loader.state_dict())

    def _get_user_iterator(self) -> object:
        if not self._is_iterable:
            return getattr(self._iterator, "_sampler_iter", None)
        return getattr(getattr(self._iterator, "_dataset_fetcher", None), "dataset_iter", None)

    def _create_iterator(self, loader_state: dict[str, Any]) -> Any:
        loader = self._loader
        loader.load_state_dict(loader_state)
        if not loader.num_workers:
            return iter(loader)
        original_functions = loader.worker_init_fn, loader.collate_fn
        hooks = _ProcessMonitor(loader, loader_state)
        loader.worker_init_fn, loader.collate_fn = hooks.initialize_process, hooks.collate_batch
        try:
            return iter(loader)
        finally:
            loader.worker_init_fn, loader.collate_fn = original_functions


class _ProcessMonitor:
    """Each loader process has a copy, which sends its changed variables with each batch."""

    def __init__(self, loader: Any, loader_state: dict[str, Any]) -> None:
        self._worker_init_fn = loader.worker_init_fn
        self._collate_fn = self._user_collate = loader.collate_fn
        self._has_read = False
        if not isinstance(loader.dataset, IterableDataset):
            seeder = BatchSeeder(loader, loader_state)
            self._worker_init_fn, self._collate_fn = seeder.initialize_process, seeder.collate_batch

    def initialize_process(self, process_index: int) -> None:
        if self._worker_init_fn:
            self._worker_init_fn(process_index)
        self._process_index = process_index
        info: Any = get_worker_info()
        self._monitor = VariableMonitor({"dataset": info.dataset, "collate_fn": self._user_collate})

    def collate_batch(self, records: Any) -> tuple[Any, int, dict[str, int]]:
        batch = self._collate_fn(records)
        # The caller is PyTorch's fetcher, which holds the only reference to a stream's iterator.
        iterator = getattr(sys._getframe(1).f_locals.get("self"), "dataset_iter", None)
        if not self._has_read:
            self._monitor.record_counters(iterator)
            self._has_read = True
        changes = self._monitor.compute_changes(iterator)
        if iterator is not None:
            changes["a global generator"] = compute_value_digest(get_global_states())
        return batch, self._process_index, changes
