"""Brings a BatchReader to a checkpoint's step, by the shortest way that reproduces its history.

A position is used only if, in a forked process, reading from it gives the recorded batches and ends
with the recorded variables. Positions lie before the checkpoint, so nothing is read ahead.
"""

import copy
import logging
from collections.abc import Iterable, Iterator
from contextlib import closing
from dataclasses import dataclass
from functools import partial

import msgspec
import torch

from stepmark.data.batch import Batch
from stepmark.data.digests import compute_batch_digest, compute_value_digest
from stepmark.data.source import InputContext
from stepmark.errors import MismatchError
from stepmark.integrations.torch.batch_reader import NO_IDS, LoaderBatchReader
from stepmark.integrations.torch.generator_use import preserve_global_generators
from stepmark.integrations.torch.loader_components import can_seek, list_loop_generators
from stepmark.integrations.torch.loader_cursor import (
    LoaderCursor,
    LoaderPosition,
    compute_step,
    count_epoch_steps,
    locate_step,
)
from stepmark.integrations.torch.loader_variables import ITERATOR_NAME, Digests, is_declared
from stepmark.integrations.torch.record_variables import get_variable_name
from stepmark.integrations.torch.trial_process import ReportProgress, run_trial
from stepmark.integrations.torch.variable_monitors import list_changed_names
from stepmark.protocol.text import join_names
from stepmark.state.codec.generators import get_global_states, set_global_states

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class Attempt:
    """A way to resume. Its trial also compares the checkpoint's first reference batch."""

    position: LoaderPosition
    compares_batches: bool = True
    compares_variables: bool = True
    assigns_values: bool = False
    """It first gives the variables their saved values, because steps may have changed them."""
    accepts_other_data: bool = False
    """Only --allow-change permits it."""


class LoaderResume:
    def __init__(
        self, reader: LoaderBatchReader, step: int, saved: LoaderCursor, context: InputContext
    ):
        self._reader = reader
        self._step = step
        self._saved = saved
        self._context = context
        self._report_trial = partial(context.report_progress, "verifying the loader's position")
        self._has_used_loader = False
        if context.is_own_checkpoint:
            reader.monitor.records.keep_whole_digests(saved.record_digests or {}, saved.files_time)
        self._target = self._map_position()
        self._state_digests = reader.monitor.compute_state_digests()
        self._uses_state = self._state_digests != reader.monitor.initial_state_digests
        """The restore has changed an object that the loader reaches."""

    def run_attempts(self) -> None:
        """Afterwards, the reader returns the batch of `step`. Raise MismatchError if it cannot."""
        report_progress = partial(self._context.report_progress, "reading the input again")
        failure, attempts = "", list(self._generate_attempts())
        # An assignment replaces what an earlier attempt has left in the variables.
        last_attempt = [attempt for attempt in attempts if not attempt.assigns_values][-1]
        for attempt in attempts:
            if attempt is not last_attempt and (
                trial_failure := run_trial(partial(self._try_attempt, attempt), self._report_trial)
            ):
                failure = failure if attempt.assigns_values else trial_failure
                continue
            if attempt.accepts_other_data:
                self._context.check_dataset_consent()
            if not attempt.compares_variables:
                logger.warning("TorchLoader resumes unverified: %s", failure or "its epochs differ")
            elif failure and attempt.compares_batches and not attempt.assigns_values:
                logger.warning(
                    "TorchLoader reads its input again from epoch %d, because after a seek %s",
                    attempt.position.epoch,
                    failure,
                )
            if not (failure := self._run_attempt(attempt, report_progress)):
                self._compare_records()  # A batch that differs is the more specific error.
                return
            self._has_used_loader = True  # Its trial could not run, and it has changed the objects.
            self._reader.close()
        raise MismatchError(
            f"the dataset of TorchLoader differs from the checkpoint's: {failure}. Either its data "
            "or code has changed (--allow-change dataset then continues by count, which may skip "
            "or repeat records of the current epoch), or it depends on an "
            "unseeded generator, the time, or a value that the loop changes. Put a variable that "
            "the loop changes into `state` or the dataset's state_dict, and keep one that only "
            "reading changes out of `state`" + self._describe_variables()
        )

    def _compare_records(self) -> None:
        saved, records = self._saved.record_digests or {}, self._reader.monitor.records
        names = [n for n, digest in saved.items() if records.digests.get(n, digest) != digest]
        if self._context.is_own_checkpoint:  # A step since the checkpoint may have written a file.
            names = [name for name in names if not records.is_file(name)]
        if names and not self._context.is_input_changed:
            raise MismatchError(
                "the dataset of TorchLoader differs from the checkpoint's: "
                f"{describe_differences(names)}. --allow-change dataset continues by count, which "
                "may skip or repeat records of the current epoch"
            )
        if names:
            self._context.check_dataset_consent()

    def _map_position(self) -> LoaderPosition:
        """Return the position after the checkpoint, in batches and epochs of their present sizes.

        Other sizes have passed the comparison of fingerprints, so they are accepted.
        """
        saved, current = self._saved, self._reader.cursor
        epoch, last_index = locate_step(saved, self._step - 1)
        index = last_index + 1
        saved_size = str(saved.batch_size or self._context.saved_fingerprint.get("batch_size"))
        size = current.batch_size
        is_resized = size and saved_size.isdigit() and int(saved_size) != size
        if not is_resized and saved.epoch_steps == current.epoch_steps:
            return LoaderPosition(epoch, index)
        # A higher max_batches extends the last epoch of an endless loader.
        is_extensible = self._reader.is_endless and index == saved.epoch_steps
        is_finished = index == count_epoch_steps(saved, epoch) and not is_extensible
        if size and is_resized:  # This skips no record, and repeats less than one batch.
            index = index * int(saved_size) // size
        if is_finished or index >= current.epoch_steps:
            return LoaderPosition(epoch + 1)
        return LoaderPosition(epoch, index)

    def _generate_attempts(self) -> Iterator[Attempt]:
        saved, target = self._saved, self._target
        new_epoch = LoaderPosition(target.epoch, 0, {}, saved.epoch_start.checksum)
        is_moved = compute_step(saved, target) != self._step or not target.index
        if target.epoch and saved.epoch_steps != self._reader.cursor.epoch_steps:
            is_moved = True
        if not is_moved:
            end = LoaderPosition(target.epoch, target.index, saved.loader_state)
            yield from self._generate_recorded_attempts(new_epoch, end)
        if is_moved or self._context.is_input_changed:
            yield Attempt(
                new_epoch,
                compares_batches=False,
                compares_variables=False,
                accepts_other_data=not is_moved,
            )

    def _generate_recorded_attempts(
        self, new_epoch: LoaderPosition, end: LoaderPosition
    ) -> Iterator[Attempt]:
        saved, uses_state = self._saved, self._uses_state
        positions = [saved.hint] if saved.hint.index > saved.epoch_start.index else []
        positions += [saved.epoch_start, new_epoch] if new_epoch.epoch > saved.origin.epoch else []
        hints = list(filter(self._is_usable_hint, positions))
        yield from map(Attempt, hints)
        yield from (Attempt(hint, assigns_values=True) for hint in hints[:1] if saved.values)
        yield Attempt(saved.origin)
        if saved.values and not saved.has_step_writes:
            yield Attempt(new_epoch, assigns_values=True)
        # Earlier batches may have depended on earlier values of the state or of the variables.
        latest = [p for p in (end, saved.hint) if p.loader_state and can_seek(p.loader_state)]
        for position in [*latest, new_epoch] if saved.has_step_writes else ():
            yield Attempt(position, compares_batches=False, assigns_values=True)
        if uses_state:
            hints = [*latest, new_epoch, *([LoaderPosition()] if new_epoch.epoch else [])]
        if uses_state or self._context.is_input_changed:
            for hint in hints:
                yield Attempt(hint, compares_batches=False, accepts_other_data=not uses_state)
        if self._context.is_input_changed:
            yield Attempt(saved.origin, compares_variables=False, accepts_other_data=True)

    def _is_usable_hint(self, position: LoaderPosition) -> bool:
        """A hint's batches are read twice, so it must skip at least as many."""
        step = compute_step(self._saved, position)
        is_shorter = self._step - step <= step - compute_step(self._saved, self._saved.origin)
        return is_shorter and (not position.loader_state or can_seek(position.loader_state))

    def _describe_variables(self) -> str:
        changes = self._saved.changes
        names = list_changed_names(self._reader.monitor.initial_state_digests, self._state_digests)
        names += _omit_iterator(changes.digests if changes else ())
        return f". These variables of the loader had changed: {join_names(names)}" if names else ""

    def _try_attempt(self, attempt: Attempt, report_progress: ReportProgress) -> str:
        with closing(self._reader):
            if failure := self._run_attempt(attempt, report_progress):
                return failure
            # Later reference batches may depend on what the steps draw or change.
            for expected in self._context.reference_batches[:1]:
                if not self._is_next_batch(expected, report_progress):
                    return f"the batch of step {self._step} has other records"
            return ""

    def _is_next_batch(self, expected_digest: int, report_progress: ReportProgress) -> bool:
        """A trial cannot ask the other ranks. The digest tells whether this one had records."""
        is_padding = expected_digest == self._compute_digest(Batch(self._step, 0, NO_IDS, None))
        batch = self._reader.find_next_batch(report_progress, lambda own: own or is_padding)
        return batch is None or self._compute_digest(batch) == expected_digest

    def _run_attempt(self, attempt: Attempt, report_progress: ReportProgress) -> str:
        """Read from the position to the checkpoint's step. Return the first difference, if any."""
        reader, saved = self._reader, self._prepare_cursor(attempt)
        checksum = attempt.position.checksum
        process_digests: dict[int, Digests] = {report.step: {} for report in saved.reports}
        if attempt.assigns_values:  # Reading may change these copies.
            reader.monitor.assign_values(copy.deepcopy(saved.values))
        with preserve_global_generators():
            reader.seek(saved, attempt.position)
            first_step = reader.step
            reader.monitor.seek_step = max(reader.monitor.seek_step, first_step)
            if attempt.position.index == saved.epoch_steps:
                reader.end_epoch(report_progress)
            reader.repeat_epoch_ends()
            for step in range(first_step, self._step):
                report_progress(step - first_step, self._step - first_step)
                expected, generator_states = self._saved.samples.get(step, (None, {}))
                if generator_states:
                    set_global_states(get_global_states() | generator_states)
                digest = self._compute_digest(reader.read_batch(report_progress))
                if attempt.compares_batches and expected not in (None, digest):
                    return f"the batch of step {step} has other records"
                if not reader.cursor.samples.get(step, (None, {}))[1]:
                    checksum = compute_value_digest((checksum, digest))
                if step in process_digests:
                    process_digests[step] = reader.process_digests or {}
                if not reader.repeat_epoch_ends() and attempt.compares_batches:
                    return f"the epoch that ended with step {step} has further batches"
        if attempt.compares_batches and checksum != saved.checksum:
            return f"a batch of steps {first_step} to {self._step - 1} has other records"
        if attempt.assigns_values:
            reader.monitor.assign_values(saved.values)
        if not attempt.compares_variables:
            return ""
        if names := list_changed_names(self._state_digests, reader.monitor.compute_state_digests()):
            return f"reading earlier batches again would change {join_names(names)}"
        generators = list_loop_generators(reader.loader)
        for generator, state in zip(generators, saved.generator_states, strict=False):
            generator.set_state(torch.frombuffer(bytearray(state), dtype=torch.uint8))
        return self._compare_variables(attempt, process_digests)

    def _compute_digest(self, batch: Batch) -> int:
        return compute_batch_digest(batch)

    def _compare_variables(self, attempt: Attempt, process_digests: dict[int, Digests]) -> str:
        """`process_digests` has the variables of a loader process at the step of each report."""
        monitor, saved = self._reader.monitor, self._saved
        assert saved.changes is not None
        names = monitor.list_differences(saved.changes, self._reader.compute_digests())
        is_same_start = attempt.position is saved.origin or not attempt.position.loader_state
        is_same_input = attempt.compares_batches and not (
            self._uses_state or attempt.assigns_values
        )
        if is_same_start and is_same_input and not self._has_used_loader:
            # The iterator and the processes have repeated every call. The loop cannot change them.
            return describe_differences(_omit_iterator(names))
        # The processes of an epoch that has ended affect no later batch.
        has_ended = attempt.assigns_values and self._target.index == saved.epoch_steps
        for report in () if has_ended else saved.reports:
            names += monitor.list_differences(report.changes, process_digests[report.step])
        return describe_differences(names)

    def _prepare_cursor(self, attempt: Attempt) -> LoaderCursor:
        """An attempt that does not compare batches begins a new history."""
        current, position = self._reader.cursor, attempt.position
        cursor = msgspec.structs.replace(
            self._saved, epoch_steps=current.epoch_steps, batch_size=current.batch_size
        )
        cursor.step_offset += self._step - compute_step(cursor, self._target)
        cursor.record_digests = {
            name: digest
            for name, digest in self._reader.monitor.records.digests.items()
            if self._saved.record_digests is None or name in self._saved.record_digests
        }
        if len(cursor.seeds) != len(current.seeds):  # Another sampler.
            cursor.seeds, cursor.generator_states = current.seeds, []
        if cursor.order_seed is None or current.order_seed is None:
            cursor.order_seed = current.order_seed
        if not attempt.compares_batches:
            cursor.origin, cursor.epoch_start, cursor.samples = position, position, {}
        return cursor


def describe_differences(variable_names: Iterable[str]) -> str:
    if not (names := _sort_names(variable_names)):
        return ""
    return (
        f"these variables have other values: {join_names(names)} (if a new process may start one "
        f"afresh, list it as in TorchLoader(..., process_local={[get_variable_name(names[0])]!r}))"
    )


def _sort_names(names: Iterable[str]) -> list[str]:
    return sorted({*names}, key=lambda name: (is_declared(name, [ITERATOR_NAME]), len(name), name))


def _omit_iterator(names: Iterable[str]) -> list[str]:
    return [name for name in names if not is_declared(name, [ITERATOR_NAME])]
