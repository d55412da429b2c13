"""Keeps the manifests of old pins and milestones out of a leader's memory."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import lru_cache
from typing import TypeVar, cast, overload

from msgspec.structs import replace

from stepmark.quorum.manifests.files import compute_file_digest, decode_checkpoint_chain
from stepmark.quorum.record import Checkpoint, Part

Spool = Callable[[bytes], Callable[[], bytes]]
"""Stores content for as long as the returned function exists, which reads it."""
ValueT = TypeVar("ValueT")


def keep_in_memory(content: bytes) -> Callable[[], bytes]:
    return lambda: content


class FileContent:
    def __init__(self, content: bytes) -> None:
        self.digest = compute_file_digest(content)
        self.size = len(content)
        self.read_bytes = keep_in_memory(content)
        self._is_spooled = False

    def move_to_spool(self, spool: Spool) -> None:
        if not self._is_spooled:
            self.read_bytes, self._is_spooled = spool(self.read_bytes()), True


class FileContents(Mapping[bytes, bytes]):
    """By digest. Only the access to a value reads the spool."""

    def __init__(self, files: Sequence[FileContent] = ()) -> None:
        self.files = {file.digest: file for file in files}
        self.size = sum(file.size for file in self.files.values())

    def __getitem__(self, digest: bytes) -> bytes:
        return self.files[digest].read_bytes()

    def __contains__(self, digest: object) -> bool:
        return digest in self.files

    def __iter__(self) -> Iterator[bytes]:
        return iter(self.files)

    def __len__(self) -> int:
        return len(self.files)


class SpooledParts(Sequence[Part]):
    """Stands for a checkpoint's tuple of parts, and decodes it on demand. It cannot be encoded."""

    def __init__(self, chain: tuple[FileContent, ...], count: int) -> None:
        self._chain = chain
        self._count = count

    def __len__(self) -> int:
        return self._count

    @overload
    def __getitem__(self, index: int) -> Part: ...
    @overload
    def __getitem__(self, index: slice) -> Sequence[Part]: ...
    def __getitem__(self, index: int | slice) -> Part | Sequence[Part]:
        return _decode_parts(self._chain)[index]

    def __iter__(self) -> Iterator[Part]:
        return iter(_decode_parts(self._chain))

    def __eq__(self, other: object) -> bool:
        return other is self or (isinstance(other, Sequence) and tuple(self) == tuple(other))

    def __hash__(self) -> int:
        return hash(tuple(self))


def is_spooled(checkpoint: Checkpoint) -> bool:
    return not isinstance(checkpoint.parts, tuple)


def spool_checkpoint(
    checkpoint: Checkpoint, chain: tuple[FileContent, ...], spool: Spool
) -> Checkpoint:
    """chain holds checkpoint. The result is equal to it."""
    if is_spooled(checkpoint):
        return checkpoint
    for file in chain:
        file.move_to_spool(spool)
    parts = SpooledParts(chain, len(checkpoint.parts))
    return replace(checkpoint, parts=cast(tuple[Part, ...], parts))


def copy_summary(source: Checkpoint, target: Checkpoint) -> None:
    """Spare target a decoding. Checkpoints with equal placements share the summary's sets."""
    summary = source.object_summary
    layouts = _intern_set(frozenset(map(_intern_layout, summary.layouts)))
    summary = summary._replace(layouts=layouts, node_ids=_intern_set(summary.node_ids))
    vars(target)["object_summary"] = summary


def _return_value(value: ValueT) -> ValueT:
    return value


_intern_set = lru_cache(64)(_return_value)
_intern_layout = lru_cache(1 << 15)(_return_value)


@lru_cache(4)
def _decode_parts(chain: tuple[FileContent, ...]) -> tuple[Part, ...]:
    return decode_checkpoint_chain([file.read_bytes() for file in chain])[-1].parts
