"""Lets a torchdata StatefulDataLoader take the place of stepmark.Loader."""

import copy
from collections.abc import Iterator
from contextlib import nullcontext
from typing import Any

import numpy as np
import torch
from torch.utils.data import IterableDataset
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.data.arguments import check_integer
from stepmark.data.batch import Batch
from stepmark.data.source import InputContext
from stepmark.errors import DataError, UsageError
from stepmark.integrations.torch.generator_use import EpochGenerators, ProcessMonitor
from stepmark.integrations.torch.process_seeds import BatchSeeder, create_iterator_with_hooks
from stepmark.state.foreign import get_package

_END = object()
_STOCK_PACKAGES = ("torch", "torchdata", "builtins")
_NO_IDS = np.empty(0, np.int64)


class TorchLoader:
    """The batches of a StatefulDataLoader, for `worker.steps`.

    `batch.records` is what the loader yields, and `batch.ids` is empty. An epoch lasts as long as
    the longest rank's; on a rank that has run out, `batch.records` is None.

    Args:
        loader: This rank's share of the data.
        epochs: Passes over loader. Each starts with `set_epoch` on its sampler and dataset.
        max_batches: An upper bound of this rank's batches in one epoch. Default: `len(loader)`.
    """

    def __init__(self, loader: Any, epochs: int = 1, *, max_batches: int | None = None) -> None:
        if not isinstance(loader, StatefulDataLoader):
            raise UsageError(
                "loader must be a torchdata.stateful_dataloader.StatefulDataLoader, "
                f"got {type(loader).__name__}"
            )
        if not loader.in_order:
            raise UsageError("a loader with in_order=False cannot resume; pass in_order=True")
        self._loader = loader
        self._epochs = check_integer("epochs", epochs, 1)
        self._is_iterable = isinstance(loader.dataset, IterableDataset)
        if max_batches is None and self._is_iterable and not hasattr(loader.dataset, "__len__"):
            raise UsageError(
                f"{type(loader.dataset).__name__} has no __len__; pass max_batches, an upper "
                "bound of this rank's batches in one epoch"
            )
        self._max_batches = check_integer(
            "max_batches", len(loader) if max_batches is None else max_batches, 0
        )
        self._epoch_steps = self._step = self._total_length = 0
        self._seeds: list[int] = []
        self._iterator: Iterator[Any] | None = None
        self._saved_state: dict[str, Any] | None = None
        """The loader's state after the last batch, or None if it has not been copied yet."""
        self._batch: Batch | None = None
        # With a map-style dataset and stock samplers, no batch depends on an earlier one's draws.
        self._may_need_replay = self._is_iterable or any(
            get_package(type(sampler)) not in _STOCK_PACKAGES
            for sampler in self._list_components()[1:]
        )
        self._epoch_generators = EpochGenerators(0)
        self._epoch_start_state: dict[str, Any] = {}
        self._have_processes_drawn = False

    def open(self, context: InputContext) -> None:
        self._report_progress = context.report_progress
        self._epoch_steps = max(map(int, context.all_gather(b"%d" % self._max_batches)))
        dataset = self._loader.dataset
        length = len(dataset) if hasattr(dataset, "__len__") else 0
        self._total_length = sum(map(int, context.all_gather(b"%d" % length)))

    def get_fingerprint(self) -> dict[str, str]:
        return {
            "loader": "torchdata 1",
            "batch_size": str(self._loader.batch_size),
            "num_workers": str(self._loader.num_workers),
            "dataset_lengths": str(self._total_length),
            "steps_per_epoch": str(self._epoch_steps),
        }

    def get_step_count(self) -> int:
        return self._epochs * self._epoch_steps

    def start(self, step: int, cursor: Any) -> None:
        self._step, self._iterator, self._saved_state = step, None, None
        generators = self._list_generators()
        self._seeds = cursor["seeds"] if cursor else [g.initial_seed() for g in generators]
        if step == 0:
            return
        epoch, last_index = divmod(step - 1, self._epoch_steps)
        self._epoch_generators = EpochGenerators(epoch, cursor.get("keys"))
        self._epoch_start_state = cursor.get("epoch_start", {})
        needs_replay = cursor.get("needs_replay", False)
        self._begin_epoch(
            epoch, copy.deepcopy(self._epoch_start_state if needs_replay else cursor["loader"])
        )
        for index in range(last_index + 1 if needs_replay else 0):
            self._report_progress("reading the epoch again", index, last_index + 1)
            self._read_batch(index)
        if step % self._epoch_steps == 0:
            self._end_epoch()

    def fetch_batch(self) -> Batch:
        self._invalidate_batch()
        epoch, index = divmod(self._step, self._epoch_steps)
        if index == 0:
            self._epoch_generators = EpochGenerators(epoch)
            self._begin_epoch(epoch, {})
            if self._may_need_replay:
                self._epoch_start_state = self._save_state() or {}
        records = self._read_batch(index)
        if index == self._epoch_steps - 1:
            self._end_epoch()
        self._batch = Batch(self._step, epoch, _NO_IDS, None if records is _END else records)
        self._step += 1
        return self._batch

    def get_cursor(self) -> object:
        if not self._seeds:
            return None
        has_drawn = self._have_processes_drawn or self._epoch_generators.were_used()
        return {
            "seeds": self._seeds,
            "loader": self._save_state(),
            "keys": self._epoch_generators.keys,
            "epoch_start": self._epoch_start_state,
            "needs_replay": self._may_need_replay and has_drawn,
        }

    def close(self) -> None:
        self._invalidate_batch()
        self._iterator = None
        self._loader.load_state_dict({})  # Releases the iterator, which ends its processes.

    def _invalidate_batch(self) -> None:
        if self._batch:
            self._batch.invalidate()

    def _list_components(self) -> list[Any]:
        loader = self._loader
        inner_sampler = getattr(loader.batch_sampler, "sampler", None)
        components = (loader, loader.sampler, loader.batch_sampler, inner_sampler)
        return list({id(component): component for component in components}.values())

    def _list_generators(self) -> list[torch.Generator]:
        """Give a generator to each component that would otherwise draw from the global one."""
        generators = []
        for component in self._list_components():
            if getattr(component, "generator", _END) is None:
                component.generator = torch.Generator().manual_seed(torch.initial_seed())
            if isinstance(getattr(component, "generator", None), torch.Generator):
                generators.append(component.generator)
        return generators

    def _begin_epoch(self, epoch: int, loader_state: Any) -> None:
        """Key the generators by epoch: torchdata does not restore them for later epochs."""
        pairs = zip(self._list_generators(), self._seeds, strict=True)
        for index, (generator, seed) in enumerate(pairs):
            generator.manual_seed(
                int(np.random.SeedSequence([seed, epoch, index]).generate_state(1)[0])
            )
        self._have_processes_drawn = False
        with self._epoch_generators.activate():
            for component in (*self._list_components(), self._loader.dataset):
                if hasattr(component, "set_epoch"):
                    component.set_epoch(epoch)
            self._iterator = self._create_iterator(loader_state)
        self._saved_state = copy.deepcopy(loader_state) or None

    def _create_iterator(self, loader_state: Any) -> Iterator[Any]:
        loader = self._loader
        loader.load_state_dict(loader_state)
        if not loader.num_workers:
            iterator: Iterator[Any] = iter(loader)
            return iterator
        if self._is_iterable:
            monitor = ProcessMonitor(loader.worker_init_fn, loader.collate_fn)
            return create_iterator_with_hooks(loader, monitor)
        return create_iterator_with_hooks(loader, BatchSeeder(loader, loader_state))

    def _read_batch(self, index: int) -> Any:
        return self._read_records(may_end=self._is_iterable or index >= len(self._loader))

    def _read_records(self, may_end: bool) -> Any:
        if self._iterator is None:
            return _END
        if may_end:  # The state of an exhausted loader would resume at the next epoch.
            self._save_state()
        with self._epoch_generators.activate() if self._may_need_replay else nullcontext():
            records: Any = next(self._iterator, _END)
        if records is not _END:
            self._saved_state = None
            if self._is_iterable and self._loader.num_workers:
                records, has_drawn = records
                self._have_processes_drawn |= has_drawn
        elif may_end:
            self._iterator = None
        else:
            raise DataError(
                f"the loader ended at step {self._step}, before its len() of {len(self._loader)}"
            )
        return records

    def _end_epoch(self) -> None:
        if self._read_records(may_end=True) is not _END:
            raise DataError(
                f"the loader has more than {self._epoch_steps} batches in one epoch; "
                "pass a larger max_batches to TorchLoader"
            )

    def _save_state(self) -> dict[str, Any] | None:
        if self._saved_state is None and self._iterator is not None:
            self._saved_state = copy.deepcopy(self._loader.state_dict())
        return self._saved_state
