"""Reads the directories of a local cluster's storage nodes, whether or not they are running."""

import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

from stepmark.errors import CorruptionError
from stepmark.parts.fragment_source import OpenFragment
from stepmark.parts.messages import Refusal, RefusedError
from stepmark.quorum.envelope import decode_envelope
from stepmark.quorum.record import ControlRecord, FragmentId, has_quorum
from stepmark.reader.run_directory import list_storage_directories, list_witness_directories
from stepmark.storage.control_files import read_committed_record, read_state
from stepmark.storage.fragment_store import open_fragment


def find_committed_record(run_dir: Path) -> ControlRecord | None:
    """Return the newest record that the files prove to be committed."""
    directories = _list_acceptor_directories(run_dir)
    states = [state for path in directories if (state := read_state(path)) and state.job_id]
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
    proven += filter(None, map(read_committed_record, directories))
    return max(proven, key=lambda record: record.version, default=None)


def wait_for_committed_record(run_dir: Path, timeout_seconds: float) -> ControlRecord | None:
    """During a write-back the nodes are split between two versions, and neither is proven."""
    deadline = time.monotonic() + timeout_seconds
    while (record := find_committed_record(run_dir)) and time.monotonic() < deadline:
        states = filter(None, map(read_state, _list_acceptor_directories(run_dir)))
        if all(state.accepted.generation <= record.version.generation for state in states):
            break
        time.sleep(0.02)
    return record


def find_highest_record(data_dirs: Iterable[Path]) -> ControlRecord | None:
    """It may be uncommitted."""
    states = filter(None, map(read_state, data_dirs))
    highest = max(states, key=lambda state: state.accepted, default=None)
    if highest is None or not highest.encoded_record:
        return None
    return decode_envelope(highest.encoded_record, ControlRecord)


def find_accepted_step(run_dir: Path) -> int:
    record = find_highest_record(_list_acceptor_directories(run_dir))
    return record.get_committed_step() if record else 0


def _list_acceptor_directories(run_dir: Path) -> list[Path]:
    return list_storage_directories(run_dir) + list_witness_directories(run_dir)


class DiskFragmentSource:
    def __init__(self, run_dir: Path, record: ControlRecord) -> None:
        self._run_dir = run_dir
        self._names = record.node_names

    @contextmanager
    def open(self, fragment: FragmentId, node_id: int) -> Iterator[OpenFragment]:
        def read_into(buffer: memoryview) -> None:
            if file.readinto(buffer) != len(buffer):
                raise CorruptionError(f"{file.name} is truncated")

        try:
            with open_fragment(self._run_dir / self._names[node_id], fragment) as (file, header):
                yield header, read_into
        except (FileNotFoundError, CorruptionError) as error:
            raise RefusedError(Refusal("lost", str(error))) from error

    def is_reachable(self, node_id: int) -> bool:
        return True

    def get_name(self, node_id: int) -> str:
        return self._names[node_id]

    def report_corruption(self, fragment: FragmentId, node_id: int) -> None:
        """A running node finds it with its next scrub."""
