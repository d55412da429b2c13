"""Brings a BatchReader to a checkpoint's step, by the shortest way that reproduces its history.

Reading everything again is exact by construction. A later position is a hint: it is used only if,
in a forked process, reading from it gives the recorded batches and ends with the recorded
variables. Positions lie before the checkpoint, so nothing is ever read ahead of the steps.
"""

import logging
from collections.abc import Iterator
from contextlib import closing
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

import msgspec

from stepmark.data.digests import compute_batch_digest
from stepmark.data.source import InputContext
from stepmark.errors import MismatchError
from stepmark.integrations.torch.batch_reader import COMPONENT_NAMES, BatchReader
from stepmark.integrations.torch.epoch_reader import can_seek, has_own_order
from stepmark.integrations.torch.generator_use import preserve_global_generators
from stepmark.integrations.torch.loader_cursor import Cursor, Position, compute_step
from stepmark.integrations.torch.trial_process import ReportProgress, run_trial
from stepmark.state.codec.generators import get_global_states, set_global_states

logger = logging.getLogger(__name__)

_MAX_LISTED_PATH_COUNT = 8


@dataclass(frozen=True)
class _Attempt:
    """A way to resume. Its trial also compares the checkpoint's first reference batch."""

    position: Position
    compares_batches: bool = False
    compares_variables: bool = False


def resume_reader(reader: BatchReader, step: int, encoded: Any, context: InputContext) -> None:
    """Afterwards, `reader` returns the batch of `step`. Raise MismatchError if it cannot."""
    if step == 0:
        reader.cursor.seeds = encoded["seeds"]
    elif "origin" in encoded:
        resume = _ResumeOperation(reader, step, msgspec.convert(encoded, Cursor), context)
        resume.run_attempts(list(resume.generate_attempts()))
    else:
        saved, position = _convert_first_format(reader, step, encoded)
        resume = _ResumeOperation(reader, step, saved, context)
        fallback = Position((step - 1) // saved.epoch_steps)
        positions = [position, fallback] if context.is_input_changed else [position]
        resume.run_attempts([_Attempt(start) for start in positions])


def _convert_first_format(reader: BatchReader, step: int, encoded: Any) -> tuple[Cursor, Position]:
    """A cursor of version 0.1.0 has no digests, so start as early as its keys allow."""
    epoch_steps = reader.cursor.epoch_steps
    epoch, last_index = divmod(step - 1, epoch_steps)
    saved = Cursor(encoded["seeds"], epoch_steps, {epoch: encoded["keys"]})
    if not has_own_order(reader.loader):
        return saved, Position(epoch, last_index + 1, encoded["loader"])
    if epoch and encoded["needs_replay"]:
        return saved, Position(epoch, 0, encoded["epoch_start"])
    return saved, Position()


class _ResumeOperation:
    def __init__(self, reader: BatchReader, step: int, saved: Cursor, context: InputContext):
        self._reader = reader
        self._step = step
        self._saved = saved
        self._context = context

    def generate_attempts(self) -> Iterator[_Attempt]:
        saved, epoch_steps = self._saved, self._reader.cursor.epoch_steps
        epoch, last_index = divmod(self._step - 1, epoch_steps)
        new_epoch = Position(epoch, 0, {}, saved.epoch_start.checksum)
        if (epoch, last_index) != divmod(self._step - 1, saved.epoch_steps):
            yield _Attempt(new_epoch)
            return
        positions = saved.recent[:1] if saved.recent[0].index > saved.epoch_start.index else []
        positions += [saved.epoch_start, new_epoch] if epoch > saved.origin.epoch else []
        hints = list(filter(self._is_shortcut, positions))
        # The restore has changed a variable of the loader, so the loader can reach the state.
        uses_state = bool(self._reader.monitor.compute_changes())
        yield from (
            _Attempt(hint, compares_batches=True, compares_variables=True) for hint in hints
        )
        yield _Attempt(saved.origin, compares_batches=True, compares_variables=uses_state)
        if uses_state:  # Earlier batches may have depended on earlier values of the state.
            if can_seek(saved.loader_state):
                yield _Attempt(Position(epoch, last_index + 1, saved.loader_state))
            yield _Attempt(new_epoch, compares_variables=True)
            yield _Attempt(Position(), compares_variables=True)
            yield _Attempt(saved.origin, compares_batches=True)
        if self._context.is_input_changed:
            yield from (_Attempt(hint, compares_variables=True) for hint in hints)
            yield _Attempt(new_epoch)

    def _is_shortcut(self, position: Position) -> bool:
        """A hint's batches are read twice, so it must skip at least as many."""
        step = compute_step(self._saved, position)
        is_shorter = self._step - step <= step - compute_step(self._saved, self._saved.origin)
        return is_shorter and (not position.loader_state or can_seek(position.loader_state))

    def run_attempts(self, attempts: list[_Attempt]) -> None:
        report_trial = partial(self._context.report_progress, "verifying the loader's position")
        report_progress = partial(self._context.report_progress, "reading the input again")
        failure, has_used_loader = "", False
        for attempt in attempts:
            if attempt is not attempts[-1] and (
                trial_failure := run_trial(partial(self._try_attempt, attempt), report_trial)
            ):
                failure = trial_failure
                continue
            if failure and attempt.compares_batches:
                logger.warning(
                    "TorchLoader reads its input again from epoch %d, because after a seek %s",
                    attempt.position.epoch,
                    failure,
                )
            if has_used_loader and attempt.compares_batches:
                # An attempt whose trial could not run has failed here, and changed the objects.
                attempt = replace(attempt, compares_variables=True)
            if not (failure := self._replay_batches(attempt, report_progress)):
                return
            has_used_loader = True
        raise MismatchError(
            f"the dataset of TorchLoader differs from the checkpoint's: {failure}. Either its data "
            "or code has changed (--allow-change dataset accepts this), or it depends on an "
            "unseeded generator, the time, or a value that the loop changes outside `state`"
            + self._describe_variables()
        )

    def _describe_variables(self) -> str:
        paths = {path for changes in self._saved.variables.values() for path in changes}
        names = sorted(
            (p for p in paths if p.startswith(COMPONENT_NAMES)), key=lambda p: (len(p), p)
        )
        listed = ", ".join(names[:_MAX_LISTED_PATH_COUNT])
        return listed and f". These variables of the loader had changed: {listed}"

    def _try_attempt(self, attempt: _Attempt, report_progress: ReportProgress) -> str:
        with closing(self._reader) as reader:
            if failure := self._replay_batches(attempt, report_progress):
                return failure
            # Later reference batches may depend on what the steps draw or change.
            for expected in self._context.reference_batches[:1]:
                if compute_batch_digest(reader.read_batch(report_progress)) != expected:
                    return f"the batch of step {self._step} has other records"
            return ""

    def _replay_batches(self, attempt: _Attempt, report_progress: ReportProgress) -> str:
        """Read from the position to the checkpoint's step. Return the first difference, if any."""
        reader, saved = self._reader, self._prepare_cursor(attempt)
        with preserve_global_generators():
            reader.seek(saved, attempt.position)
            first_step = reader.step
            if attempt.position.index == saved.epoch_steps:
                reader.end_epoch(report_progress)
            for step in range(first_step, self._step):
                report_progress(step - first_step, self._step - first_step)
                expected, generator_states = saved.samples.get(step, (None, {}))
                if generator_states:
                    set_global_states(get_global_states() | generator_states)
                if expected not in (None, compute_batch_digest(reader.read_batch(report_progress))):
                    return f"the batch of step {step} has other records"
        if attempt.compares_batches and reader.cursor.checksum != saved.checksum:
            return f"a batch of steps {first_step} to {self._step - 1} has other records"
        differences = [
            (path, process)
            for process, changes in reader.compute_changes().items()
            for path, digest in saved.variables.get(process, {}).items()
            if changes.get(path) != digest and path not in saved.ignored_paths
        ]
        if differences and attempt.compares_variables:
            return "{} has another value in {}".format(*differences[0])
        if attempt.compares_batches:
            reader.cursor.ignored_paths = sorted({*saved.ignored_paths, *dict(differences)})
        return ""

    def _prepare_cursor(self, attempt: _Attempt) -> Cursor:
        """An attempt that does not compare batches begins a new history."""
        current, position = self._reader.cursor, attempt.position
        cursor = msgspec.structs.replace(self._saved, epoch_steps=current.epoch_steps)
        if len(cursor.seeds) != len(current.seeds):  # Another sampler.
            cursor.seeds = current.seeds
        if not attempt.compares_batches:
            cursor.origin, cursor.epoch_start, cursor.samples = position, position, {}
        return cursor
