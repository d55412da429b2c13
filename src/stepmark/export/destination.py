"""Opens the directory that an export or an archive is written to."""

import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress

from stepmark.errors import StepmarkError, UsageError
from stepmark.export.claim import CLAIM_PREFIX, DestinationClaim
from stepmark.export.earlier_files import list_earlier_files
from stepmark.parts.external_directory import (
    Chunk,
    ChunkSource,
    ExternalDirectory,
    check_destination_url,
    is_object_store,
    open_external_directory,
)
from stepmark.protocol.text import join_names

SLOW_WRITE_SECONDS = 5.0
"""A longer write may have timed out and been retried, which a backend does not report."""


def may_be_in_flight(url: str, start_time: float) -> bool:
    """Whether the store may yet apply a request of a write that has just ended."""
    return is_object_store(url) and time.monotonic() - start_time >= SLOW_WRITE_SECONDS


def open_destination(url: str, overwrite: bool) -> ExternalDirectory:
    check_destination_url(url)
    directory = open_external_directory(url)
    _check_empty(directory, overwrite)
    return directory


@contextmanager
def claim_destination(directory: ExternalDirectory, overwrite: bool) -> Iterator[DestinationClaim]:
    with DestinationClaim(directory) as claim:
        _check_empty(directory, overwrite)  # Another command may have ended meanwhile.
        yield claim


def _check_empty(directory: ExternalDirectory, overwrite: bool) -> None:
    names = [name for name in directory.list_sizes() if not name.startswith(CLAIM_PREFIX)]
    if names and not overwrite:
        raise UsageError(
            f"{directory.url} is not empty (it has {join_names(names)}); "
            "choose another destination or pass --overwrite"
        )


@contextmanager
def start_export(directory: ExternalDirectory, overwrite: bool) -> Iterator["ExportWriter"]:
    """An export that fails before it publishes deletes the files that it has added."""
    with claim_destination(directory, overwrite) as claim:
        writer = ExportWriter(directory.url, claim)
        try:
            yield writer
        except BaseException:
            with suppress(OSError, StepmarkError):
                writer.discard_files()
            raise


class ExportWriter:
    """Changes a destination only while its claim is held. Thread-safe."""

    def __init__(self, url: str, claim: DestinationClaim) -> None:
        self.directory = open_external_directory(
            url, partial_suffix=claim.partial_suffix, check_retry=claim.check_held
        )
        """For reads."""
        self.earlier_names = list_earlier_files(self.directory)
        self.claim_id = claim.claim_id
        self._claim = claim
        self._initial_names = set(self.directory.list_sizes())
        self._unpublished_names: set[str] = set()

    def write_file(self, name: str, data: Chunk) -> None:
        self._add_file(name)
        self.directory.write(name, data)

    def write_chunks(self, name: str, iterate_chunks: ChunkSource, size: int = 0) -> None:
        def iterate_and_check() -> Iterator[Chunk]:
            yield from iterate_chunks()
            self._claim.check_held()

        self._add_file(name)
        self.directory.write_chunks(name, iterate_and_check, size)

    def link_file(self, source: str, name: str) -> bool:
        self._add_file(name)
        return self.directory.link_file(source, name)

    def publish_file(self, name: str, data: Chunk) -> None:
        """Write the file that makes the earlier ones valid."""
        self._claim.check_exclusive()
        self._unpublished_names.clear()  # A write that fails may still have taken effect.
        self.directory.write(name, data)
        self._claim.check_held()

    def delete_files(self, names: Iterable[str]) -> None:
        for name in names:
            self._claim.check_held()
            self.directory.delete(name)

    def discard_files(self) -> None:
        directory = open_external_directory(self.directory.url, max_retries=0)
        directory.list_sizes()  # In an outage it raises at once, whereas check_held would retry.
        for name in self._unpublished_names - self._initial_names:
            self._claim.check_held()
            directory.delete(name)

    def _add_file(self, name: str) -> None:
        self._claim.check_held()
        self._unpublished_names.add(name)
