"""Digests a loader's variables in the worker at snapshots, and in its processes at intervals."""

import logging
import sys
import time
from collections.abc import Callable, Collection
from typing import Any, NamedTuple

from torch.nn import Module, Parameter
from torch.utils.data import IterableDataset, get_worker_info

from stepmark.data.digests import compute_value_digest
from stepmark.data.source import FindOrigin
from stepmark.errors import UsageError
from stepmark.integrations.torch.loader_components import list_generators
from stepmark.integrations.torch.loader_cursor import Changes, LoaderPosition
from stepmark.integrations.torch.loader_variables import (
    ITERATOR_NAME,
    SHARED_VALUE_SUFFIX,
    Digests,
    LoaderVariableReader,
    is_declared,
)
from stepmark.integrations.torch.process_seeds import BatchSeeder
from stepmark.integrations.torch.record_variables import RecordVariables
from stepmark.integrations.torch.step_writes import StepWrites
from stepmark.integrations.torch.variable_values import SavedValues, VariableValues
from stepmark.protocol.text import join_names
from stepmark.state.codec.generators import get_global_states

logger = logging.getLogger(__name__)

EXPENSIVE_SECONDS = 0.1
COMPONENT_NAMES = ("dataset", "collate_fn", "sampler", "batch_sampler")
GLOBAL_GENERATORS_NAME = f"{ITERATOR_NAME}.<global generators>"
REPORT_INTERVAL_FACTOR = 50
"""A loader process digests its variables again after this multiple of the time that it took."""


class VariableMonitor:
    """Finds the variables of `loader` that have changed since its creation.

    Attributes:
        objects: The mutable objects that the last pass has covered.
        seek_step: The latest step to which this process has sought.
    """

    def __init__(
        self,
        loader: Any,
        process_local: Collection[str],
        create_origin_finder: Callable[[], FindOrigin] | None = None,
    ) -> None:
        self.process_local = process_local
        self.objects: list[object] = []
        self.seek_step = 0
        self._loader = loader
        self._generators = list_generators(loader)
        self._create_origin_finder = create_origin_finder
        reader = self.read_variables()
        self.initial_digests = reader.digests
        self._initial_reader = reader
        self._digest_seconds = reader.digest_seconds
        self._state_objects = reader.state_objects
        self._uncompared_names = reader.uncompared_names
        self.initial_state_digests = self.compute_state_digests()

    def read_variables(self) -> LoaderVariableReader:
        loader = self._loader
        # The private attributes and next_iter_state belong to the running iterator.
        options = sorted(n for n in vars(loader) if n[0] != "_" and n != "next_iter_state")
        roots = {name: getattr(loader, name) for name in (*COMPONENT_NAMES, *options)}
        find_origin = self._create_origin_finder() if self._create_origin_finder else None
        reader = LoaderVariableReader(self.process_local, [loader, *self._generators], find_origin)
        reader.read_variables(roots, self.seek_step)
        self.objects = [loader, *self._generators, *reader.objects]
        self._variables = dict(reader.values)  # Without those of the iterator.
        return reader

    def save_values(self, names: Collection[str]) -> SavedValues:
        """Call it directly after `read_variables`."""
        return self._values.save_values(names, self._variables)

    def assign_values(self, saved: SavedValues) -> None:
        self._values.assign_values(saved, self.read_variables().values)

    def digest_records(self, report_progress: Callable[[int, int], None]) -> None:
        """Set `records`. Call it once, before the restore: it reads every row of each table."""
        self.records = RecordVariables(self._initial_reader, report_progress)
        self._values = VariableValues(self._initial_reader.values)
        self.step_writes = StepWrites(self._values.owners)
        del self._initial_reader

    def check_process_copies(self) -> None:
        """Refuse a module of the state of which a loader process would have an outdated copy."""
        loader = self._loader
        if not (loader.num_workers and self._state_objects and self._create_origin_finder):
            return
        finder = _ModuleFinder(self.process_local, self._create_origin_finder())
        finder.read_variables({"dataset": loader.dataset, "collate_fn": loader.collate_fn}, 0)
        if names := sorted(finder.holder_names):
            raise UsageError(
                f"TorchLoader cannot resume, because {join_names(names)} holds a module of "
                "`state`: a loader process copies its weights when an epoch begins, and no "
                "checkpoint has that copy. If the loader uses the weights, pass num_workers=0. If "
                "it never does, list the variable: "
                f"TorchLoader(..., process_local={[*self.process_local, *names]!r})"
            )

    def report_expensive_variables(self) -> None:
        for name, seconds in self._digest_seconds.items():
            if seconds >= EXPENSIVE_SECONDS:
                logger.warning(
                    "each snapshot takes %.2f s to digest %s. If it never changes, list it: "
                    "TorchLoader(..., process_local=%r)",
                    seconds,
                    name,
                    [*self.process_local, name],
                )

    def compute_state_digests(self) -> Digests:
        """Cover the state's objects that the loader reaches. Compare them within one process."""
        reader = LoaderVariableReader(self.process_local, [self._loader, *self._generators])
        roots = self._state_objects
        if isinstance(state := roots.get("state"), dict):  # Name its keys separately.
            roots = {f"state/{key}": value for key, value in state.items()} | roots
        reader.read_variables(roots, 0)
        return reader.digests

    def compute_changes(self, digests: Digests) -> Changes:
        changed = {
            name: digests.get(name) for name in list_changed_names(self.initial_digests, digests)
        }
        return Changes(changed, _combine_digests(digests, changed))

    def list_differences(self, saved: Changes, digests: Digests) -> list[str]:
        """A variable that neither process has changed may differ, as a temporary path does."""
        names = [name for name, digest in saved.digests.items() if digests.get(name) != digest]
        if _combine_digests(digests, saved.digests) != saved.unchanged_digest:
            names += self.compute_changes(digests).digests.keys() - saved.digests.keys()
        # Of a shared value's two digests the second counts, unless an earlier release omitted it.
        names = [
            name
            for name in names
            if name + SHARED_VALUE_SUFFIX not in saved.digests
            and (name in saved.digests or not name.endswith(SHARED_VALUE_SUFFIX))
        ]
        names = [name.removesuffix(SHARED_VALUE_SUFFIX) for name in names]
        ignored_names = [*self.process_local, *self._uncompared_names]
        return [name for name in names if not is_declared(name, ignored_names)]


class _ModuleFinder(LoaderVariableReader):
    """Names the variables that hold a module of the state, or one of its parameters."""

    def __init__(self, process_local: Collection[str], find_origin: FindOrigin) -> None:
        super().__init__(process_local)
        self.holder_names: set[str] = set()
        self._find_state_origin = find_origin

    def _has_weights(self, value: Any) -> bool:
        is_candidate = issubclass(type(value), Module | Parameter)
        return is_candidate and self._find_state_origin(value) is not None

    def _is_scope(self, value: Any, includes_records: bool) -> bool:
        return not self._has_weights(value) and super()._is_scope(value, includes_records)

    def _identify_object(self, value: Any) -> object:
        if not self._has_weights(value):
            return super()._identify_object(value)
        self.holder_names.add(self._current.name)
        return self._current.name


def list_changed_names(before: Digests, after: Digests) -> list[str]:
    return [name for name in before | after if before.get(name) != after.get(name)]


def _combine_digests(digests: Digests, excluded_names: Collection[str]) -> int:
    return compute_value_digest({n: d for n, d in digests.items() if n not in excluded_names})


class ProcessBatch(NamedTuple):
    """What a loader process sends. `batch_count` counts its batches in this epoch."""

    records: Any
    process_index: int
    batch_count: int
    digests: Digests | None


class ProcessMonitor:
    """Each loader process has a copy. It reads ahead, so it cannot wait for a snapshot.

    Args:
        required_counts: By process index, a `batch_count` at which it must send digests.
    """

    def __init__(
        self,
        loader: Any,
        process_local: Collection[str],
        position: LoaderPosition,
        required_counts: dict[int, int],
    ) -> None:
        self._process_local = process_local
        self._seek_index, self._batch_counts = position.index, dict(position.batch_counts)
        self._required_counts = required_counts
        self._report_time = 0.0
        self._worker_init_fn = loader.worker_init_fn
        self._collate_fn = self._user_collate = loader.collate_fn
        if not isinstance(loader.dataset, IterableDataset):
            seeder = BatchSeeder(loader, position.loader_state)
            self._worker_init_fn, self._collate_fn = seeder.initialize_process, seeder.collate_batch

    def initialize_process(self, process_index: int) -> None:
        if self._worker_init_fn:
            self._worker_init_fn(process_index)

    def collate_batch(self, records: Any) -> ProcessBatch:
        batch, digests = self._collate_fn(records), None
        info: Any = get_worker_info()
        count = self._batch_counts[info.id] = self._batch_counts.get(info.id, 0) + 1
        start_time = time.monotonic()
        if start_time >= self._report_time or count == self._required_counts.get(info.id):
            # The caller is PyTorch's fetcher, which holds the only reference to the iterator.
            digests = self._compute_digests(info.dataset, sys._getframe(1).f_locals["self"])
            self._report_time = start_time + REPORT_INTERVAL_FACTOR * (
                time.monotonic() - start_time
            )
        return ProcessBatch(batch, info.id, count, digests)

    def _compute_digests(self, dataset: object, fetcher: Any) -> Digests:
        reader = LoaderVariableReader(self._process_local)
        roots = {"dataset": dataset, "collate_fn": self._user_collate}
        reader.read_variables(roots, self._seek_index)
        if isinstance(dataset, IterableDataset):
            reader.read_iterator(fetcher.dataset_iter, self._seek_index)
            reader.digests[GLOBAL_GENERATORS_NAME] = compute_value_digest(get_global_states())
        return reader.digests
