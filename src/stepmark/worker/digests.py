"""What a step is compared by, and the log in which that outlives the worker process."""

import os
import struct
from collections.abc import Iterator

import msgspec
import xxhash

from stepmark.state.digests import DIGEST_VERSION

MANIFEST_KEY_GROUPS = 1 << 17
"""The ranks divide these among them, which bounds the digests in a manifest at 256 KiB."""
_SIZE = struct.Struct("<I")


class StateDigest(msgspec.Struct, array_like=True, frozen=True):
    total: int
    """Decides whether two states are equal. The groups only locate a difference."""
    group_size: int
    groups: bytes
    """Two bytes for each group_size consecutive key paths."""
    version: int = 1
    """That of `compute_state_digests`."""

    @classmethod
    def combine_digests(
        cls, digests: dict[str, int], group_size: int, version: int = DIGEST_VERSION
    ) -> "StateDigest":
        items, encode = list(digests.items()), msgspec.msgpack.encode
        groups = (items[start : start + group_size] for start in range(0, len(items), group_size))
        packed = b"".join(xxhash.xxh3_64_digest(encode(group))[:2] for group in groups)
        return cls(xxhash.xxh3_64_intdigest(encode(items)), group_size, packed, version)

    def find_first_difference(self, other: "StateDigest", paths: list[str]) -> list[str]:
        """Return the paths of the first group that differs. paths are those of self."""
        for start in range(0, len(self.groups), 2):
            if self.groups[start : start + 2] != other.groups[start : start + 2]:
                return paths[start // 2 * self.group_size :][: self.group_size]
        return []


class StepDigests(msgspec.Struct, array_like=True, gc=False):
    step: int
    batch: int
    sent: int
    received: int
    output: int
    state: StateDigest | None = None
    """At the end of the step. Only a step that follows a snapshot has it."""


class Reference(msgspec.Struct, array_like=True):
    """Steps as they first ran, with digests of the fingerprints under which they did."""

    program: int
    input: int
    steps: list[StepDigests]
    generation: int
    """The one that ran them. A later generation commits a set of local snapshots."""
    has_released_batch_digests: bool = True
    """Release 0.2.0 computed them, with compute_released_batch_digest."""
    has_released_checksums: bool = True
    """Up to release 0.3.0, `sent` covered other `torch.distributed` collectives."""
    packed_epochs: list[str] = []
    """For each phase, the result of get_packed_epochs."""
    repeated_hooks: list[str] = []
    """The result of LoopState.list_repeated_hooks after the first of `steps`."""


class DigestLog:
    """The steps since the last commit, in a memory file that belongs to the agent."""

    def __init__(self, descriptor: int, generation: int) -> None:
        self.steps: dict[int, StepDigests] = {}
        self._descriptor = descriptor
        self._generation = generation
        self._identity: list[int] = []
        self._size = 0

    def open(self, identity: list[int], snapshot_generation: int | None) -> None:
        """Adopt the last worker's steps if it had this rank and these fingerprints.

        A generation before the one that took the restored snapshot may have run another history.
        """
        self._identity, frames = identity, self._read_frames()
        if snapshot_generation is not None and (header := next(frames, None)):
            earlier_identity, generation = msgspec.msgpack.decode(header)
            if earlier_identity == identity and generation >= snapshot_generation:
                entries = map(msgspec.msgpack.Decoder(StepDigests).decode, frames)
                self.steps = {entry.step: entry for entry in entries}

    def append(self, entry: StepDigests) -> None:
        if self.steps.get(entry.step) != entry:
            self.steps[entry.step] = entry
            self._write_frames(entry)

    def discard_before(self, step: int) -> None:
        self.steps = {key: entry for key, entry in self.steps.items() if key >= step}
        os.ftruncate(self._descriptor, 0)
        self._size = 0
        self._write_frames((self._identity, self._generation), *self.steps.values())

    def _write_frames(self, *values: object) -> None:
        frames = map(msgspec.msgpack.encode, values)
        data = b"".join(_SIZE.pack(len(frame)) + frame for frame in frames)
        self._size += os.pwrite(self._descriptor, data, self._size)

    def _read_frames(self) -> Iterator[bytes]:
        data, end = os.pread(self._descriptor, os.fstat(self._descriptor).st_size, 0), 0
        while (start := end + _SIZE.size) <= len(data):
            end = start + _SIZE.unpack_from(data, end)[0]
            if end <= len(data):  # A kill may have cut the last frame.
                yield data[start:end]
