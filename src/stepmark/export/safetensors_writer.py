"""Writes a checkpoint as one safetensors file and one output file for each rank."""

import time
from collections.abc import Iterator
from contextlib import closing
from dataclasses import dataclass

import msgspec
import xxhash

from stepmark.errors import CorruptionError
from stepmark.export.checkpoint_reader import CheckpointReader
from stepmark.export.conversion import StateConverter
from stepmark.export.destination import (
    ExportWriter,
    may_be_in_flight,
    open_destination,
    start_export,
)
from stepmark.export.earlier_files import MANIFEST_NAME, list_abandoned_files
from stepmark.parts.layout import split_part
from stepmark.protocol.metric_records import iterate_emitted
from stepmark.quorum.record import LostVariable, OutputSegment

COPY_BUFFER_BYTES = 32 << 20


class ExportedFile(msgspec.Struct, omit_defaults=True):
    name: str
    size: int
    xxh3_64: str
    lost_ranges: tuple[tuple[int, int], ...] = ()
    """The start and end, in the rank's output with its metrics, of each gap that it omits."""


class ExportedRank(msgspec.Struct):
    rank: int
    state: ExportedFile
    output: ExportedFile | None


class Manifest(msgspec.Struct, kw_only=True):
    format_version: int = 1
    step: int
    workers: int
    unix_time: float
    ranks: list[ExportedRank]
    retired_outputs: dict[int, ExportedFile] = {}
    """By rank, the output of the ranks that the job had before a resize."""
    lost_variables: tuple[LostVariable, ...] = ()


def export_checkpoint(
    reader: CheckpointReader, url: str, rank: int | None, overwrite: bool
) -> Manifest:
    """At every moment, a manifest in the destination names the complete files of one step.

    So an overwrite first publishes its files under other names, and then links or copies them.
    """
    ranks = reader.list_ranks(rank)
    with reader.hold_lease(), start_export(open_destination(url, overwrite), overwrite) as writer:
        suffix = f".{writer.claim_id}" if MANIFEST_NAME in writer.earlier_names else ""
        if suffix:
            writer.delete_files(list_abandoned_files(writer.directory))
        with closing(StateConverter(len(ranks))) as converter:
            exporter = _RankExporter(reader, converter, writer, suffix)
            exported = reader.map_ranks(exporter.copy_rank, ranks)
        retired_ranks = reader.list_retired_ranks() if rank is None else ()
        manifest = Manifest(
            step=reader.checkpoint.step,
            workers=len(reader.checkpoint.parts),
            unix_time=reader.checkpoint.unix_time,
            ranks=exported,
            retired_outputs={key: f for key in retired_ranks if (f := exporter.copy_output(key))},
            lost_variables=reader.record.diagnostics.lost_variables,
        )
        files = [file for entry in exported for file in (entry.state, entry.output) if file]
        files += manifest.retired_outputs.values()
        obsolete, start_time = list(writer.earlier_names), time.monotonic()
        _publish_manifest(writer, manifest)
        # A request that has timed out may still replace the next manifest by this one.
        if not may_be_in_flight(url, start_time):
            obsolete += (file.name for file in files)
        if suffix:
            reader.map_ranks(lambda index: exporter.unstage_file(files[index]), range(len(files)))
            _publish_manifest(writer, manifest)
        names = {MANIFEST_NAME, *(file.name for file in files)}
        writer.delete_files(name for name in obsolete if name not in names)
    return manifest


def _publish_manifest(writer: ExportWriter, manifest: Manifest) -> None:
    writer.publish_file(MANIFEST_NAME, msgspec.json.format(msgspec.json.encode(manifest)) + b"\n")


@dataclass(frozen=True)
class _RankExporter:
    reader: CheckpointReader
    converter: StateConverter
    writer: ExportWriter
    suffix: str
    """Of each file's name, while it is staged."""

    def unstage_file(self, file: ExportedFile) -> None:
        """Give file its final name too, and update it."""

        def iterate_chunks() -> Iterator[memoryview]:
            hasher = xxhash.xxh3_64()
            for start in range(0, file.size, COPY_BUFFER_BYTES):
                chunk = memoryview(bytearray(min(COPY_BUFFER_BYTES, file.size - start)))
                self.writer.directory.read_into(file.name, chunk, start)
                hasher.update(chunk)
                yield chunk
            if hasher.hexdigest() != file.xxh3_64:
                raise CorruptionError(f"{self.writer.directory.url} has damaged {file.name}")

        name = file.name.removesuffix(self.suffix)
        if not self.writer.link_file(file.name, name):  # A copy needs room for a third file.
            self.writer.write_chunks(name, iterate_chunks, file.size)
        file.name = name

    def copy_rank(self, rank: int) -> ExportedRank:
        return ExportedRank(rank, self._copy_state(rank), self.copy_output(rank))

    def _copy_state(self, rank: int) -> ExportedFile:
        name = f"rank-{rank:05d}.safetensors{self.suffix}"
        encoded = self.converter.convert_state(split_part(self.reader.read_part(rank))[0])
        self.writer.write_file(name, encoded)
        return ExportedFile(name, len(encoded), xxhash.xxh3_64_hexdigest(encoded))

    def copy_output(self, rank: int) -> ExportedFile | None:
        name, hasher = f"rank-{rank:05d}.output{self.suffix}", xxhash.xxh3_64()
        lost_ranges: list[tuple[int, int]] = []
        sizes: list[int] = []

        def iterate_chunks() -> Iterator[memoryview]:
            hasher.reset()  # A retry starts over.
            lost_ranges.clear()
            sizes.clear()
            offset = 0
            for chunk in self.reader.iterate_output(rank):
                if isinstance(chunk, OutputSegment):
                    offset += chunk.size
                    lost_ranges.append((chunk.offset, offset))
                    continue
                sizes.append(0)
                for emitted in iterate_emitted(chunk, offset):
                    hasher.update(emitted)
                    sizes[-1] += len(emitted)
                    yield emitted
                offset += len(chunk)

        if not self.reader.checkpoint.output_sizes[rank]:
            return None
        self.writer.write_chunks(name, iterate_chunks)
        if not (sum(sizes) or lost_ranges):  # The rank has only logged metrics.
            self.writer.delete_files([name])
            return None
        return ExportedFile(name, sum(sizes), hasher.hexdigest(), tuple(lost_ranges))
