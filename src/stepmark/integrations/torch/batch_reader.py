"""Reads a StatefulDataLoader's batches through the epochs, and records them in a cursor."""

import copy
import logging
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import msgspec
import numpy as np
from torch.utils.data import IterableDataset

from stepmark.data.batch import Batch
from stepmark.data.digests import compute_batch_digest, compute_value_digest
from stepmark.data.global_draws import GENERATOR_NAMES, record_draws
from stepmark.errors import DataError
from stepmark.integrations.torch.epoch_reader import (
    END,
    EpochReader,
    can_seek,
    has_own_order,
    list_generators,
)
from stepmark.integrations.torch.generator_use import preserve_global_generators
from stepmark.integrations.torch.loader_cursor import Cursor, Position, compute_step, encode_cursor
from stepmark.integrations.torch.loader_variables import VariableMonitor
from stepmark.integrations.torch.process_seeds import draw_keys
from stepmark.integrations.torch.trial_process import ReportProgress, run_trial
from stepmark.state.codec.generators import get_global_states

logger = logging.getLogger(__name__)

COMPONENT_NAMES = ("dataset", "sampler", "batch_sampler", "collate_fn")
ENDLESS_BATCH_COUNT = 256
"""An endless loader has no length, and at least this many batches after an epoch's last step."""
END_SEARCH_SECONDS = 5.0
END_SEARCH_SHARE = 0.1
"""A copy of it must not end within END_SEARCH_SECONDS plus this share of the epoch's time."""
_HAS_ENDED = "the loader has ended"
_NO_IDS = np.empty(0, np.int64)


def get_length(value: Any) -> int | None:
    try:
        return len(value)
    except (TypeError, NotImplementedError):
        return None


class BatchReader:
    """The same code reads a batch for a step and reads it again for a resume."""

    def __init__(self, loader: Any, epoch_steps: int) -> None:
        self.loader = loader
        generators = list_generators(loader)
        self.monitor = VariableMonitor(
            {name: getattr(loader, name) for name in COMPONENT_NAMES}, generators
        )
        self.cursor = Cursor([generator.initial_seed() for generator in generators], epoch_steps)
        self.step = 0
        self._start_time = time.monotonic()
        self._position_interval: int = max(4, 2 * loader.num_workers)
        self._length = get_length(loader)
        self._is_iterable = isinstance(loader.dataset, IterableDataset)
        self._shares_generators = not (loader.num_workers or has_own_order(loader))
        self._epoch: int | None = None
        self._epoch_reader: EpochReader

    def seek(self, saved: Cursor, position: Position) -> None:
        """Go to `position`, with the part of the history in `saved` that precedes it."""
        self.step = compute_step(saved, position)
        self.cursor = msgspec.structs.replace(
            saved,
            epoch_keys=dict(saved.epoch_keys),
            recent=[position],
            checksum=position.checksum,
            samples={step: sample for step, sample in saved.samples.items() if step < self.step},
        )
        self._begin_epoch(position.epoch, position.loader_state)

    def read_batch(self, report_progress: Callable[[int, int], None]) -> Batch:
        cursor = self.cursor
        epoch, index = divmod(self.step, cursor.epoch_steps)
        if epoch != self._epoch:
            self._begin_epoch(epoch, {})
        if index % self._position_interval == 0 and not self._epoch_reader.has_ended:
            self._save_position(epoch, index)
        may_end = self._is_iterable or index >= (self._length or 0)
        states = get_global_states() if self._shares_generators else {}
        with record_draws(GENERATOR_NAMES if states else ()) as drawn_names:
            records = self._epoch_reader.read_records(may_end)
        if records is END and not may_end:
            raise DataError(
                f"the loader ended at step {self.step}, before its len() of {self._length}"
            )
        if index == cursor.epoch_steps - 1:
            if self._length is None and records is not END:
                with suppress(Exception):  # A stream may reuse a buffer for the batches after it.
                    records = copy.deepcopy(records)
            self.end_epoch(report_progress)
        batch = Batch(self.step, epoch, _NO_IDS, None if records is END else records)
        digest = compute_batch_digest(batch)
        if records is not END:
            drawn_packages = [name.partition(".")[0] for name in sorted(drawn_names)]
            cursor.samples[self.step] = digest, {name: states[name] for name in drawn_packages}
        if not drawn_names:
            cursor.checksum = compute_value_digest((cursor.checksum, digest))
        self.step += 1
        return batch

    def end_epoch(self, report_progress: Callable[[int, int], None]) -> None:
        """Raise DataError if the epoch's steps have left batches of a finite loader unread."""
        if self.cursor.endless_epoch not in (None, self._epoch):
            return
        for excess_count in range(ENDLESS_BATCH_COUNT):
            has_ended = self._epoch_reader.read_records(may_end=not excess_count) is END
            if has_ended and not excess_count:
                return
            if has_ended or self._length is not None:
                raise self._create_excess_error()
            report_progress(excess_count, ENDLESS_BATCH_COUNT)
        is_undecided = self.cursor.endless_epoch is None
        if is_undecided and run_trial(self._search_end, report_progress) == _HAS_ENDED:
            raise self._create_excess_error()
        self.cursor.endless_epoch = self._epoch
        logger.warning(
            "the loader counts as endless: it has no len() and did not end within %d batches after "
            "max_batches. Each epoch applies only its first %d batches.",
            ENDLESS_BATCH_COUNT,
            self.cursor.epoch_steps,
        )

    def _search_end(self, report_progress: ReportProgress) -> str:
        """Runs in a forked process, so that later batches do not depend on how far it gets."""
        seconds = END_SEARCH_SECONDS + END_SEARCH_SHARE * (time.monotonic() - self._start_time)
        reader = self._epoch_reader
        if self.loader.num_workers:  # The loader processes belong to the parent.
            assert self._epoch is not None
            state, keys = reader.save_state(), self.cursor.epoch_keys[self._epoch]
            state = state if can_seek(state) else {}
            reader = EpochReader(
                self.loader, self.monitor, self._epoch, self.cursor.seeds, keys, state
            )
        start_time = time.monotonic()
        while reader.read_records(may_end=False) is not END:
            if (elapsed := time.monotonic() - start_time) > seconds:
                return ""
            report_progress(int(1000 * elapsed), int(1000 * seconds))
        return _HAS_ENDED

    def _create_excess_error(self) -> DataError:
        return DataError(
            f"the loader has more than {self.cursor.epoch_steps} batches in one epoch; "
            "pass a larger max_batches to TorchLoader"
        )

    def compute_changes(self) -> dict[str, dict[str, int]]:
        return self._epoch_reader.compute_changes()

    def save_cursor(self) -> dict[str, Any]:
        if self._epoch is not None:
            self.cursor.loader_state = self._epoch_reader.save_state()
            self.cursor.variables = self.compute_changes()
        return encode_cursor(self.cursor)

    def close(self) -> None:
        if self._epoch is not None:
            self._epoch_reader.close()
            self._epoch = None

    def _begin_epoch(self, epoch: int, loader_state: dict[str, Any]) -> None:
        self.close()
        cursor = self.cursor
        if epoch not in cursor.epoch_keys:
            # Ranks that seed a generator alike, to shuffle alike, get equal keys for it.
            with preserve_global_generators():
                cursor.epoch_keys[epoch] = draw_keys()
        self._epoch_reader = EpochReader(
            self.loader, self.monitor, epoch, cursor.seeds, cursor.epoch_keys[epoch], loader_state
        )
        self._epoch = epoch

    def _save_position(self, epoch: int, index: int) -> None:
        cursor = self.cursor
        position = Position(epoch, index, self._epoch_reader.save_state(), cursor.checksum)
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
