"""Digests every byte of the files that a dataset names, as far as a rank's budget reaches."""

import os
import stat
import time
from collections import deque
from collections.abc import Iterator

import xxhash

from stepmark.integrations.torch.named_files import is_newer_than_process, read_versions
from stepmark.integrations.torch.trial_process import ReportProgress

MAX_RANK_BYTES = 4 * 2**30
_FILE_COST_BYTES = 64 * 1024
"""What a file counts besides its size, which bounds the number of files."""
_SEGMENT_BYTES, _READ_BYTES = 64 * 2**20, 2**20
_Segment = tuple[str, int, int]
"""A path, an offset and a length."""


class WholeFileDigester:
    """Each of `rank_count` ranks, which name the same files, reads its share of them."""

    def __init__(self, rank: int, rank_count: int, report_progress: ReportProgress) -> None:
        self._rank, self._rank_count, self._report_progress = rank, rank_count, report_progress
        self._used_bytes = 0
        self._digests: dict[_Segment, bytes] = {}  # Several variables may name one file.

    def compute_digest(self, paths: list[str]) -> int | None:
        """Return None if the share exceeds the budget, or has a file newer than this process."""
        segments, cost = [], 0
        for segment in self._generate_segments(paths):
            if segment is None:
                return None
            segments.append(segment)
            cost += _FILE_COST_BYTES + segment[2] * (segment not in self._digests)
            if self._used_bytes + cost > MAX_RANK_BYTES:
                return None
        self._used_bytes += cost
        hasher = xxhash.xxh3_64()
        for index, segment in enumerate(segments):
            if segment not in self._digests:
                self._report_progress(index, len(segments))
                self._digests[segment] = _digest_segment(*segment)
            hasher.update(self._digests[segment])
        return hasher.intdigest()

    def _generate_segments(self, paths: list[str]) -> Iterator[_Segment | None]:
        own_paths = list_rank_paths(paths, self._rank, self._rank_count)
        is_divided_by_file = len(own_paths) < len(paths)
        for index, path in enumerate(own_paths):
            size = 0
            try:
                status = os.stat(path)
                size = status.st_size if stat.S_ISREG(status.st_mode) else 0
                if is_newer_than_process(status.st_ctime_ns):
                    yield None
            except (OSError, ValueError):
                pass
            for number, offset in enumerate(range(0, size + 1, _SEGMENT_BYTES), index):
                if is_divided_by_file or number % self._rank_count == self._rank:
                    yield path, offset, min(_SEGMENT_BYTES, size - offset)


class WriteScanner:
    """Finds the variables with a file that has changed. Each scan continues the previous one."""

    def __init__(self, paths: dict[str, list[str]]) -> None:
        self._files = deque((name, path) for name in paths for path in paths[name])
        self._names: set[str] = set()

    def list_written_names(self, start_time: float, timeout: float) -> list[str]:
        """Read change times for at most `timeout` seconds, and compare them with `start_time`."""
        deadline = time.monotonic() + timeout
        for _ in range(len(self._files)):
            name, path = self._files.popleft()
            if name in self._names:
                continue
            self._files.append((name, path))
            if any(change_time / 1e9 > start_time for _, change_time in read_versions([path])):
                self._names.add(name)
            if time.monotonic() > deadline:
                break
        return list(self._names)


def list_rank_paths(paths: list[str], rank: int, rank_count: int) -> list[str]:
    """A rank takes whole files if there are many, so that it needs no size of the others."""
    return paths[rank::rank_count] if len(paths) >= 4 * rank_count else paths


def _digest_segment(path: str, offset: int, length: int) -> bytes:
    hasher = xxhash.xxh3_64()
    try:
        if length:
            with open(path, "rb", buffering=0) as file:
                file.seek(offset)
                for start in range(0, length, _READ_BYTES):
                    hasher.update(file.read(min(_READ_BYTES, length - start)))
    except OSError:
        return b"unreadable"
    return hasher.digest()
