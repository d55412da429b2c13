"""Reads a StatefulDataLoader's batches through the epochs, and records them in a cursor."""

import copy
import math
from collections.abc import Callable, Collection
from contextlib import AbstractContextManager, suppress
from typing import Any

import msgspec
import numpy as np
from torch.utils.data import IterableDataset

from stepmark.data.batch import Batch
from stepmark.data.digests import compute_batch_digest, compute_value_digest
from stepmark.errors import DataError
from stepmark.integrations.torch.compat.endless_epochs import discard_batches
from stepmark.integrations.torch.epoch_reader import END, LoaderEpochReader
from stepmark.integrations.torch.generator_use import (
    preserve_global_generators,
    select_changed_states,
)
from stepmark.integrations.torch.loader_components import (
    choose_order_seed,
    has_own_order,
    list_generators,
    list_loop_generators,
    pop_loaded_position,
)
from stepmark.integrations.torch.loader_cursor import (
    LoaderCursor,
    LoaderPosition,
    Report,
    compute_first_step,
    compute_step,
    count_epoch_steps,
    encode_cursor,
    locate_step,
    record_epoch_end,
)
from stepmark.integrations.torch.loader_variables import Digests
from stepmark.integrations.torch.process_seeds import draw_keys
from stepmark.integrations.torch.record_variables import get_sampled_name
from stepmark.integrations.torch.variable_monitors import VariableMonitor
from stepmark.state.codec.generators import get_global_states

NO_IDS = np.empty(0, np.int64)


def get_length(value: Any) -> int | None:
    try:
        return len(value)
    except (TypeError, NotImplementedError):
        return None


class LoaderBatchReader:
    """The same code reads a batch for a step and reads it again for a resume.

    Attributes:
        shares_generators: Whether the dataset draws from the job's own global generators.
        process_digests: The variables of the last batch's process, if it has sent them.
        ignores_excess: Whether a finite loader may have more batches than an epoch has steps.
    """

    def __init__(
        self,
        loader: Any,
        monitor: VariableMonitor,
        epoch_count: int,
        epoch_steps: int,
        is_endless: bool,
    ) -> None:
        self.loader = loader
        self.monitor = monitor
        self._epoch_count = epoch_count
        seeds = [generator.initial_seed() for generator in list_generators(loader)]
        self.cursor = LoaderCursor(seeds, epoch_steps, batch_size=loader.batch_size)
        self.cursor.order_seed = choose_order_seed(loader)
        self.cursor.record_digests = monitor.records.digests
        self.step = 0
        self.shares_generators = not (loader.num_workers or has_own_order(loader))
        self.process_digests: Digests | None = None
        self.is_endless, self.ignores_excess = is_endless, False
        # By process index, its latest report and a position that precedes it.
        self._reports: dict[int, tuple[Report, LoaderPosition]] = {}
        snapshot_steps: int = (loader.num_workers and loader.snapshot_every_n_steps) or 1
        minimum_interval = max(4, 2 * loader.num_workers)
        self._position_interval = snapshot_steps * math.ceil(minimum_interval / snapshot_steps)
        self._length = get_length(loader)
        self._is_iterable = isinstance(loader.dataset, IterableDataset)
        self._initial_state = pop_loaded_position(loader)
        self._epoch: int | None = None
        self._epoch_reader: LoaderEpochReader

    def seek(self, saved: LoaderCursor, position: LoaderPosition) -> None:
        """Go to `position`, with the part of the history in `saved` that precedes it."""
        self.step = compute_step(saved, position)
        self.cursor = msgspec.structs.replace(
            saved,
            epoch_keys=dict(saved.epoch_keys),
            recent=[position],
            checksum=position.checksum,
            samples={step: sample for step, sample in saved.samples.items() if step < self.step},
        )
        self._begin_epoch(position)

    def read_batch(self, report_progress: Callable[[int, int], None]) -> Batch:
        """Read the batch of a step that is known to belong to the cursor's epoch."""
        batch = self._read_in_epoch(report_progress, lambda _: True)
        assert batch
        return batch

    def find_next_batch(
        self, report_progress: Callable[[int, int], None], has_step: Callable[[bool], bool]
    ) -> Batch | None:
        """Return the next batch, or None if the remaining epochs have none.

        Args:
            has_step: Takes whether this rank has a batch, and returns whether any rank has one.
        """
        while self.step < compute_first_step(self.cursor, self._epoch_count):
            if batch := self._read_in_epoch(report_progress, has_step):
                return batch
        return None

    def activate_pass(self) -> AbstractContextManager[None]:
        """Swap the generators once for several reads of one epoch. The block must not draw."""
        if (epoch := locate_step(self.cursor, self.step)[0]) != self._epoch:
            self._begin_epoch(LoaderPosition(epoch))
        return self._epoch_reader.activate_pass()

    def _read_in_epoch(
        self, report_progress: Callable[[int, int], None], has_step: Callable[[bool], bool]
    ) -> Batch | None:
        cursor = self.cursor
        epoch, index = locate_step(cursor, self.step)
        if epoch != self._epoch:
            self._begin_epoch(LoaderPosition(epoch))
        if index % self._position_interval == 0 and not self._epoch_reader.has_ended:
            self._save_position(epoch, index)
        may_end = self._is_iterable or self._epoch_reader.has_ended or index >= (self._length or 0)
        states = get_global_states() if self.shares_generators else {}
        records = self._epoch_reader.read_records(may_end)
        drawn_states = select_changed_states(states)
        # A sampler or a curriculum may give this epoch another length than the first.
        if records is END and not may_end and index < (length := get_length(self.loader) or 0):
            raise DataError(f"the loader ended at step {self.step}, before its len() of {length}")
        if not has_step(records is not END):
            record_epoch_end(cursor, epoch, self.step)
            return None
        is_last = index == cursor.epoch_steps - 1
        if is_last and self._is_iterable and records is not END:
            with suppress(Exception):  # A stream may reuse a buffer when it is read further.
                records = copy.deepcopy(records)
        batch = Batch(self.step, epoch, NO_IDS, None if records is END else records)
        digest = compute_batch_digest(batch)
        self._record_report(None if records is END else self._epoch_reader.process_digests)
        if records is not END:
            if is_last:
                self.end_epoch(report_progress)
                if compute_batch_digest(Batch(self.step, epoch, NO_IDS, records)) != digest:
                    raise DataError(
                        f"the loader changed the batch of step {self.step} when it ended, and "
                        "copy.deepcopy cannot copy that batch; yield a new object for each batch"
                    )
            cursor.samples[self.step] = digest, drawn_states
        if not drawn_states:
            cursor.checksum = compute_value_digest((cursor.checksum, digest))
        self.step += 1
        return batch

    def repeat_epoch_ends(self) -> bool:
        """Repeat the reads that have found the end of an epoch before this step.

        Return False if one of them gives a batch.
        """
        cursor, has_ended = self.cursor, True
        for epoch in range(self._epoch or 0, len(cursor.epoch_ends)):
            if compute_first_step(cursor, epoch + 1) != self.step:
                break
            if epoch != self._epoch:  # It has no step.
                self._begin_epoch(LoaderPosition(epoch))
            if count_epoch_steps(cursor, epoch) < cursor.epoch_steps:
                has_ended &= self._epoch_reader.read_records(may_end=True) is END
        return has_ended

    def end_epoch(self, report_progress: Callable[[int, int], None]) -> None:
        """Raise DataError if the epoch's steps have left batches of a finite loader unread."""
        if self.is_endless:
            discard_batches(self._epoch_reader, self.cursor, self._epoch, report_progress)
        elif self._epoch_reader.read_records(may_end=True) is not END and not self.ignores_excess:
            raise DataError(
                f"the loader has more than {self.cursor.epoch_steps} batches in one epoch; pass a "
                "larger max_batches to TorchLoader, or endless=True to end each epoch there"
            )

    def compute_digests(self) -> Digests:
        self.save_loader_state()  # A snapshot calls state_dict first, which may change variables.
        return self._epoch_reader.compute_digests()

    def save_loader_state(self) -> dict[str, Any]:
        return self._epoch_reader.save_state()

    def save_cursor(self) -> dict[str, Any]:
        if self._epoch is not None:
            cursor, processes = self.cursor, self._epoch_reader.recent_processes
            reports = [self._reports[i] for i in sorted(self._reports.keys() & processes)]
            positions = [cursor.recent[0], *(position for _, position in reports)]
            if len(reports) < len({*processes}):  # torchdata has skipped the batch with a report.
                positions.append(cursor.epoch_start)
            cursor.hint = min(positions, key=lambda position: position.index)
            cursor.reports = [report for report, _ in reports]
            cursor.loader_state = self.save_loader_state()
            cursor.changes = self.monitor.compute_changes(self.compute_digests())
            cursor.values = self.monitor.save_values(cursor.changes.digests)
            cursor.files_time = self.monitor.records.files_time
            self._forget_records(
                {*cursor.changes.digests, *self.monitor.records.list_changed_files()}
            )
            cursor.generator_states = [
                generator.get_state().numpy().tobytes()
                for generator in list_loop_generators(self.loader)
            ]
        return encode_cursor(self.cursor)

    def close(self) -> None:
        if self._epoch is not None:
            self._epoch_reader.close()
            self._epoch = None

    def _forget_records(self, names: Collection[str]) -> None:
        """A variable that changes is a buffer or a cache, whose initial content may be any."""
        digests = self.cursor.record_digests or {}
        self.cursor.record_digests = {
            n: digests[n] for n in digests if get_sampled_name(n) not in names
        }

    def _record_report(self, digests: Digests | None) -> None:
        self.process_digests = digests
        if digests is not None:
            index = self._epoch_reader.recent_processes[-1]
            changes = self.monitor.compute_changes(digests)
            self._forget_records(changes.digests)
            report = Report(self.step, index, self._epoch_reader.batch_counts[index], changes)
            self._reports[index] = report, self.cursor.recent[-1]

    def _begin_epoch(self, position: LoaderPosition) -> None:
        self.close()
        cursor, epoch = self.cursor, position.epoch
        if epoch not in cursor.epoch_keys:
            # Ranks that seed a generator alike, to shuffle alike, get equal keys for it.
            with preserve_global_generators():
                cursor.epoch_keys[epoch] = draw_keys()
            if cursor.order_seed is not None:
                cursor.epoch_keys[epoch][-1] = cursor.order_seed
        if self._initial_state and not (epoch or position.loader_state):
            self.loader.next_iter_state = copy.deepcopy(self._initial_state)
        self._epoch_reader = LoaderEpochReader(self.loader, self.monitor, cursor, position)
        self._epoch = epoch

    def _save_position(self, epoch: int, index: int) -> None:
        cursor = self.cursor
        batch_counts = dict(self._epoch_reader.batch_counts)
        position = LoaderPosition(
            epoch, index, self.save_loader_state(), cursor.checksum, batch_counts
        )
        if not index:
            cursor.epoch_start = position
        earlier = [other for other in cursor.recent if other.index < index]
        cursor.recent = [*earlier[-1:], position]
        starts = [
            compute_step(cursor, p) for p in (cursor.origin, cursor.epoch_start, *earlier[-1:])
        ]
        cursor.samples = {
            step: sample
            for step, sample in cursor.samples.items()
            if any(0 <= step - start < self._position_interval for start in starts)
        }
