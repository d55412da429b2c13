"""Reads the directories of a local cluster's storage nodes, whether or not they are running."""

import logging
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import cache, partial
from pathlib import Path
from typing import NamedTuple

from stepmark.errors import CorruptionError, StepmarkError
from stepmark.parts.fragment_source import OpenFragment
from stepmark.parts.messages import Refusal, RefusedError
from stepmark.quorum.acceptor import AcceptorState
from stepmark.quorum.envelope import decode_envelope
from stepmark.quorum.record import ControlRecord, FragmentId, has_majority, has_quorum
from stepmark.reader.manifests import (
    ManifestSource,
    MissingManifestError,
    RecordResolver,
    read_from_directory,
)
from stepmark.reader.run_directory import list_storage_directories, list_witness_directories
from stepmark.storage.control_files import read_committed_record, read_state
from stepmark.storage.fragment_store import open_fragment

logger = logging.getLogger(__name__)


class _NodeFiles(NamedTuple):
    states: dict[Path, AcceptorState]
    committed_records: list[ControlRecord]


def _read_node_files(run_dir: Path) -> _NodeFiles:
    """Leave out the directories of another job, and of a copy of this job that has continued."""
    directories = _list_acceptor_directories(run_dir)
    # In this order, no state of a running job is older than a commit.
    records = {path: record for path in directories if (record := read_committed_record(path))}
    states = {path: state for path in directories if (state := read_state(path)) and state.job_id}
    job_ids = {path: record.job_id for path, record in records.items()}
    job_ids |= {path: state.job_id for path, state in states.items()}
    counts = Counter(job_ids.values()).most_common(2)
    if len(counts) == 2 and counts[0][1] == counts[1][1]:
        raise StepmarkError(f"the storage nodes in {run_dir} belong to different jobs")
    for path, job_id in job_ids.items():
        if job_id != counts[0][0]:
            _warn_once(f"ignoring {path}, which belongs to another job")
            states.pop(path, None)
    records = {path: record for path, record in records.items() if record.job_id == counts[0][0]}
    for path, record in list(records.items()):
        acceptors = _list_possible_acceptors(record, states.values())
        # One disk may have been restored from an old image.
        if not any(has_majority(record, {node, *acceptors}) for node in record.get_members()):
            _warn_once(f"ignoring {path}, which has a commit that the other storage nodes lack")
            del records[path]
            states.pop(path, None)
    return _NodeFiles(states, list(records.values()))


@cache
def _warn_once(message: str) -> None:
    logger.warning("%s", message)


def _list_possible_acceptors(record: ControlRecord, states: Iterable[AcceptorState]) -> set[int]:
    return record.get_members() - {s.node_id for s in states if s.accepted < record.version}


def find_committed_record(
    run_dir: Path, resolver: RecordResolver | None = None
) -> ControlRecord | None:
    """Return the newest record that the files prove to be committed, in its resolved form."""
    resolver = resolver or RecordResolver()
    sources = _list_manifest_sources(run_dir)
    failed_version = None
    while record := _find_replicated_record(run_dir):
        try:
            return resolver.resolve_record(record, sources)
        except MissingManifestError:
            if record.version == failed_version:
                raise
            failed_version = record.version
    return None


def list_manifest_digests(run_dir: Path) -> list[bytes]:
    """Return the committed record's manifest files, or none if a running job has retired them."""
    with suppress(MissingManifestError):
        if record := _find_replicated_record(run_dir):
            return RecordResolver().list_file_digests(record, _list_manifest_sources(run_dir))
    return []


def _list_manifest_sources(run_dir: Path) -> list[ManifestSource]:
    return [partial(read_from_directory, path) for path in list_storage_directories(run_dir)]


def _find_replicated_record(run_dir: Path) -> ControlRecord | None:
    files = _read_node_files(run_dir)
    states = files.states.values()
    encoded = {state.accepted: state.encoded_record for state in states}
    proven = []
    for version in sorted(encoded, reverse=True):
        record = decode_envelope(encoded[version], ControlRecord)
        acceptors = {state.node_id: True for state in states if state.accepted == version}
        # A leader writes the next version only after it has committed the last.
        has_successor = any(
            other.generation == version.generation and other > version for other in encoded
        )
        if has_successor or has_quorum(record, acceptors):
            if version == max(encoded):
                return record
            proven.append(record)
            break
    proven += files.committed_records
    return max(proven, key=lambda record: record.version, default=None)


def find_unproven_step(run_dir: Path, proven: ControlRecord) -> int | None:
    """Return the step of a later record that has a majority if the missing nodes accepted it."""
    states = _read_node_files(run_dir).states.values()
    for state in sorted(states, key=lambda state: state.accepted, reverse=True):
        if state.accepted > proven.version:
            record = decode_envelope(state.encoded_record, ControlRecord)
            is_possible = has_majority(record, _list_possible_acceptors(record, states))
            if is_possible and record.get_committed_step() != proven.get_committed_step():
                return record.get_committed_step()
    return None


def wait_for_committed_record(
    run_dir: Path, timeout_seconds: float, resolver: RecordResolver | None = None
) -> ControlRecord | None:
    """During a write-back the nodes are split between two versions, and neither is proven."""
    deadline = time.monotonic() + timeout_seconds
    while (record := find_committed_record(run_dir, resolver)) and time.monotonic() < deadline:
        states = _read_node_files(run_dir).states.values()
        if all(state.accepted.generation <= record.version.generation for state in states):
            break
        time.sleep(0.02)
    return record


def find_highest_record(data_dirs: Iterable[Path]) -> ControlRecord | None:
    """It may be uncommitted, and is in its replicated form."""
    states = filter(None, map(read_state, data_dirs))
    highest = max(states, key=lambda state: state.accepted, default=None)
    if highest is None or not highest.encoded_record:
        return None
    return decode_envelope(highest.encoded_record, ControlRecord)


def find_accepted_step(run_dir: Path) -> int:
    record = find_highest_record(_read_node_files(run_dir).states)
    return record.get_committed_step() if record else 0


def _list_acceptor_directories(run_dir: Path) -> list[Path]:
    return list_storage_directories(run_dir) + list_witness_directories(run_dir)


class DiskFragmentSource:
    def __init__(self, run_dir: Path, record: ControlRecord) -> None:
        self._names = record.membership.node_names
        self._directories = {node: run_dir / name for node, name in self._names.items()}
        # The directories may have been exchanged. One without a state still has its fragments.
        self._directories |= {
            s.node_id: path for path, s in _read_node_files(run_dir).states.items()
        }

    @contextmanager
    def open(self, fragment: FragmentId, node_id: int) -> Iterator[OpenFragment]:
        def read_into(buffer: memoryview) -> None:
            if file.readinto(buffer) != len(buffer):
                raise CorruptionError(f"{file.name} is truncated")

        try:
            with open_fragment(self._directories[node_id], fragment) as (file, header):
                yield header, read_into
        except (FileNotFoundError, CorruptionError) as error:
            raise RefusedError(Refusal("lost", str(error))) from error

    def is_slow(self, node_id: int) -> bool:
        return False

    def is_reachable(self, node_id: int) -> bool:
        return True

    def get_name(self, node_id: int) -> str:
        return self._names[node_id]

    def report_corruption(self, fragment: FragmentId, node_id: int) -> None:
        """A running node finds it with its next scrub."""
