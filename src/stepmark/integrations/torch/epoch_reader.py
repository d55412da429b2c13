"""Reads one epoch of a StatefulDataLoader, from its start or from a `state_dict`."""

import copy
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from typing import Any

from torch.utils.data import IterableDataset

from stepmark.data.digests import compute_value_digest
from stepmark.integrations.torch.generator_use import EpochGenerators, SamplerState
from stepmark.integrations.torch.loader_components import has_own_order, set_epoch
from stepmark.integrations.torch.loader_cursor import LoaderCursor, LoaderPosition, locate_step
from stepmark.integrations.torch.loader_variables import Digests
from stepmark.integrations.torch.variable_monitors import (
    GLOBAL_GENERATORS_NAME,
    ProcessMonitor,
    VariableMonitor,
)

END = object()


class LoaderEpochReader:
    """One pass over `loader`, from `position`, with the seeds in `cursor`.

    Attributes:
        batch_counts: By index of a loader process, the batches that it has delivered in this epoch.
        recent_processes: The processes of the last batches. They include each that has not ended.
        process_digests: The variables of the last batch's process, if it has sent them.
    """

    def __init__(
        self, loader: Any, monitor: VariableMonitor, cursor: LoaderCursor, position: LoaderPosition
    ) -> None:
        epoch = position.epoch
        self.batch_counts = dict(position.batch_counts)
        self.recent_processes: deque[int] = deque(maxlen=loader.num_workers)
        self.process_digests: Digests | None = None
        self._seek_index = position.index
        self._loader = loader
        self._monitor = monitor
        self._is_iterable = isinstance(loader.dataset, IterableDataset)
        self._has_own_order = has_own_order(loader)
        self._saved_state: dict[str, Any] = position.loader_state
        """The loader's state after the last batch. Empty if it has not been copied yet."""
        self._sampler_state = SamplerState(loader, cursor.seeds, epoch)
        self._generators = EpochGenerators(epoch, cursor.epoch_keys[epoch])
        with self._sampler_state.activate(), self._generators.activate():
            set_epoch(loader, epoch)
            self._iterator = self._create_iterator(cursor, position)
        self.has_ended = self._is_active = False
        # With persistent_workers, the loop's own iter(loader) would reset and reuse this iterator.
        self._iterator._reset = _replace_iterator

    def read_records(self, may_end: bool) -> Any:
        """Return the next batch, or END."""
        if self.has_ended:
            return END
        with self.activate_pass():
            if may_end:  # The state of an exhausted loader would resume at the next epoch.
                self._copy_state()
            records: Any = next(self._iterator, END)
        if records is END:
            self.has_ended = True
            self.recent_processes.clear()
            return END
        self._saved_state = {}
        if self._loader.num_workers:
            records, process_index, batch_count, self.process_digests = records
            self.batch_counts[process_index] = batch_count
            self.recent_processes.append(process_index)
        return records

    def save_state(self) -> dict[str, Any]:
        if not self._saved_state:
            with self.activate_pass():
                self._copy_state()
        return self._saved_state

    def compute_digests(self) -> Digests:
        """Return the variables of the loader and of its running iterator, in this process."""
        with self._sampler_state.activate():
            reader = self._monitor.read_variables()
            if not self.has_ended:
                reader.read_iterator(self._get_user_iterator(), self._seek_index)
        if self._has_own_order and not self.has_ended:
            reader.digests[GLOBAL_GENERATORS_NAME] = compute_value_digest(self._generators.states)
        return reader.digests

    def close(self) -> None:
        if self._loader.num_workers:
            self._iterator._shutdown_workers()
        self._iterator, self.has_ended = None, True
        self._sampler_state.close()
        self._loader.load_state_dict({})  # Releases the loader's reference to the iterator.

    @contextmanager
    def activate_pass(self) -> Iterator[None]:
        """Put the pass's generators in place of the loop's. A nested call changes nothing."""
        if self._is_active:
            yield
            return
        self._loader._iterator = self._iterator  # The loop may have iterated over the loader.
        with (
            self._sampler_state.activate(),
            self._generators.activate() if self._has_own_order else nullcontext(),
        ):
            self._is_active = True
            try:
                yield
            finally:
                self._is_active = False

    def _copy_state(self) -> None:
        self._saved_state = self._saved_state or copy.deepcopy(self._loader.state_dict())

    def _get_user_iterator(self) -> object:
        if not self._is_iterable:
            return self._iterator._sampler_iter
        return None if self._loader.num_workers else self._iterator._dataset_fetcher.dataset_iter

    def _create_iterator(self, cursor: LoaderCursor, position: LoaderPosition) -> Any:
        loader = self._loader
        loader.load_state_dict(copy.deepcopy(position.loader_state))
        if not loader.num_workers:
            return iter(loader)
        original_functions = loader.worker_init_fn, loader.collate_fn
        required_counts = {
            report.process_index: report.batch_count
            for report in cursor.reports
            if locate_step(cursor, report.step)[0] == position.epoch
        }
        hooks = ProcessMonitor(loader, self._monitor.process_local, position, required_counts)
        loader.worker_init_fn, loader.collate_fn = hooks.initialize_process, hooks.collate_batch
        try:
            return iter(loader)
        finally:
            loader.worker_init_fn, loader.collate_fn = original_functions


def _replace_iterator(loader: Any) -> None:
    loader._iterator = loader._get_iterator()
