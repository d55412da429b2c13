"""Resumes from a cursor of version 0.1.0 or 0.2.0.

Neither holds enough to verify a seek, so the whole history is read again, once. What the cursor
does hold must be reproduced: the `state_dict` in 0.1.0, the batches and some variables in 0.2.0.
"""

import re
from collections.abc import Iterator
from contextlib import closing, suppress
from dataclasses import replace
from functools import partial
from operator import attrgetter
from typing import Any

import msgspec

from stepmark.data.batch import Batch
from stepmark.data.digests import compute_released_batch_digest, compute_value_digest
from stepmark.data.source import InputContext
from stepmark.integrations.torch.batch_reader import LoaderBatchReader
from stepmark.integrations.torch.loader_components import can_seek
from stepmark.integrations.torch.loader_cursor import LoaderCursor, LoaderPosition
from stepmark.integrations.torch.loader_resume import Attempt, LoaderResume, describe_differences
from stepmark.integrations.torch.loader_variables import SEEK_VARIABLES, Digests, is_declared
from stepmark.integrations.torch.process_seeds import draw_keys, seed_global_generators
from stepmark.integrations.torch.trial_process import ReportProgress, run_trial
from stepmark.integrations.torch.variable_monitors import COMPONENT_NAMES

_SCALAR_TYPES = (type(None), bool, int, float, str, bytes)
_UNPICKLED_PATH_NAMES = frozenset({"files_iterables", "last_item"})
"""`datasets` tracks its current file for messages. Its pickle, and so a digest, omits that."""
_COMPONENT_STATE_KEYS = (
    "dataset_state",
    "dataset_iter_state",
    "sampler_state",
    "sampler_iter_state",
    "_index_sampler_state",
)


class ReleasedCursorResume(LoaderResume):
    def __init__(self, reader: LoaderBatchReader, step: int, encoded: Any, context: InputContext):
        self._encoded = encoded
        self._has_digests = "origin" in encoded
        epoch_steps = reader.cursor.epoch_steps
        if self._has_digests:
            saved = msgspec.convert(encoded, LoaderCursor)
        else:
            epoch_keys = {(step - 1) // epoch_steps: encoded["keys"]}
            saved = LoaderCursor(encoded["seeds"], epoch_steps, epoch_keys, discard_count=0)
            saved.loader_state = encoded["loader"]
        super().__init__(reader, step, saved, context)
        self._expected_digests: Digests = {}

    def _generate_recorded_attempts(
        self, new_epoch: LoaderPosition, end: LoaderPosition
    ) -> Iterator[Attempt]:
        attempt = Attempt(self._saved.origin, compares_batches=self._has_digests)
        if self._reader.shares_generators or (new_epoch.epoch and not self._has_digests):
            # The earlier draws from the global generators are unknown, so none may have an effect.
            digests = run_trial(partial(self._read_with_other_draws, attempt), self._report_trial)
            if not isinstance(digests, dict):
                digests = self._reader.monitor.initial_digests
            self._expected_digests = digests
        yield attempt
        if self._context.is_input_changed:
            if self._has_digests and not self._uses_state:
                yield replace(attempt, compares_variables=False)
                return
            unverified = replace(attempt, compares_batches=False, compares_variables=False)
            # Unlike a seek, reading again also fills the variables that the state_dict omits.
            trial = partial(self._reaches_saved_position, unverified)
            if self._uses_state and run_trial(trial, self._report_trial) is True:
                yield unverified
            elif can_seek(end.loader_state):
                yield replace(unverified, position=end)

    def _reaches_saved_position(self, attempt: Attempt, report_progress: ReportProgress) -> bool:
        """Whether the attempt ends with the saved state_dict, and leaves the state unchanged."""
        with closing(self._reader) as reader:
            return (
                not self._run_attempt(attempt, report_progress)
                and reader.monitor.compute_state_digests() == self._state_digests
                and self._has_saved_state_dict()
            )

    def _read_with_other_draws(
        self, attempt: Attempt, report_progress: ReportProgress
    ) -> Digests | str:
        seed_global_generators(draw_keys(), 0)
        with closing(self._reader) as reader:
            failure = self._run_attempt(replace(attempt, compares_variables=False), report_progress)
            return failure or reader.monitor.read_variables().digests

    def _compute_digest(self, batch: Batch) -> int:
        return compute_released_batch_digest(batch)

    def _compare_variables(self, attempt: Attempt, process_digests: dict[int, Digests]) -> str:
        digests = self._reader.monitor.read_variables().digests
        names = [n for n, digest in self._expected_digests.items() if digests.get(n) != digest]
        if names or self._has_digests:
            return describe_differences(names or self._find_unreproduced_paths(digests))
        return (
            "" if self._has_saved_state_dict() else "reading from step 0 gives another state_dict"
        )

    def _has_saved_state_dict(self) -> bool:
        expected, actual = (
            compute_value_digest(_select_component_states(state))
            for state in (self._saved.loader_state, self._reader.save_loader_state())
        )
        return expected == actual

    def _find_unreproduced_paths(self, digests: Digests) -> Iterator[str]:
        """0.2.0 stored the digest of a changed scalar, and a summary of another changed value."""
        monitor = self._reader.monitor
        changed_names = {_split_path(name)[-1] for name in monitor.compute_changes(digests).digests}
        for path, digest in self._encoded["variables"]["the worker"].items():
            names = _split_path(path)
            if (
                names[0] not in COMPONENT_NAMES
                or not SEEK_VARIABLES["datasets"].isdisjoint(names)
                or _UNPICKLED_PATH_NAMES.issubset(names)
                or is_declared(path.replace("()", ""), monitor.process_local)
            ):
                continue
            is_reproduced = not changed_names.isdisjoint(names)
            with suppress(AttributeError):  # The path leads through an item or a closure.
                if type(value := attrgetter(path)(self._reader.loader)) in _SCALAR_TYPES:
                    is_reproduced = compute_value_digest(value) == digest
            if not is_reproduced or path in self._encoded["ignored_paths"]:
                yield path.replace("()", "")


def _split_path(path: str) -> list[str]:
    return re.findall(r"[^\W\d]\w*", path)


def _select_component_states(state: Any, is_selected: bool = False) -> object:
    """Leave out torchdata's own counters, which depend on earlier resumes."""
    if not isinstance(state, dict):
        return state
    # After a seek, a Hugging Face stream stops updating the part that previous_state replaces.
    stale_keys = ["examples_iterable"] if state.get("previous_state") else []
    return {
        key: _select_component_states(value, is_selected or key in _COMPONENT_STATE_KEYS)
        for key, value in state.items()
        if is_selected or key in _COMPONENT_STATE_KEYS or isinstance(value, dict)
        if key not in stale_keys
    }
