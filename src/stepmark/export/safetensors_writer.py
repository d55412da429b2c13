"""Writes a checkpoint as one safetensors file and one output file for each rank."""

from collections.abc import Iterator
from contextlib import closing
from dataclasses import dataclass

import msgspec
import xxhash

from stepmark.export.checkpoint_reader import CheckpointReader
from stepmark.export.conversion import StateConverter
from stepmark.export.destination import open_destination
from stepmark.export.earlier_files import MANIFEST_NAME, list_earlier_files
from stepmark.parts.external_directory import ExternalDirectory
from stepmark.parts.layout import split_part
from stepmark.protocol.metric_records import iterate_emitted
from stepmark.quorum.record import LostVariable, OutputSegment


class ExportedFile(msgspec.Struct, omit_defaults=True):
    name: str
    size: int
    xxh3_64: str
    lost_ranges: tuple[tuple[int, int], ...] = ()
    """The start and end, in the rank's emitted output, of each gap that the file omits."""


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
    ranks = reader.list_ranks(rank)
    with reader.hold_lease(), closing(StateConverter(len(ranks))) as converter:
        directory = open_destination(url, overwrite)
        earlier_names = list_earlier_files(directory)
        if MANIFEST_NAME in earlier_names:  # It must never name the files of two steps.
            directory.delete(MANIFEST_NAME)
        exporter = _RankExporter(reader, converter, directory)
        exported = reader.map_ranks(exporter.copy_rank, ranks)
        retired_ranks = reader.list_retired_ranks() if rank is None else ()
        retired = {key: file for key in retired_ranks if (file := exporter.copy_output(key))}
    checkpoint = reader.checkpoint
    manifest = Manifest(
        step=checkpoint.step,
        workers=len(checkpoint.parts),
        unix_time=checkpoint.unix_time,
        ranks=exported,
        retired_outputs=retired,
        lost_variables=reader.record.diagnostics.lost_variables,
    )
    directory.write(MANIFEST_NAME, msgspec.json.format(msgspec.json.encode(manifest)) + b"\n")
    names = {MANIFEST_NAME, *(f.name for e in exported for f in (e.state, e.output) if f)}
    names.update(file.name for file in retired.values())
    for name in earlier_names:
        if name not in names:
            directory.delete(name)
    return manifest


@dataclass(frozen=True)
class _RankExporter:
    reader: CheckpointReader
    converter: StateConverter
    directory: ExternalDirectory

    def copy_rank(self, rank: int) -> ExportedRank:
        return ExportedRank(rank, self._copy_state(rank), self.copy_output(rank))

    def _copy_state(self, rank: int) -> ExportedFile:
        name = f"rank-{rank:05d}.safetensors"
        encoded = self.converter.convert_state(split_part(self.reader.read_part(rank))[0])
        self.directory.write(name, encoded)
        return ExportedFile(name, len(encoded), xxhash.xxh3_64_hexdigest(encoded))

    def copy_output(self, rank: int) -> ExportedFile | None:
        name, hasher = f"rank-{rank:05d}.output", xxhash.xxh3_64()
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
                pieces = list(iterate_emitted(chunk, offset))
                emitted = pieces[0] if len(pieces) == 1 else memoryview(b"".join(pieces))
                offset += len(chunk)
                hasher.update(emitted)
                sizes.append(len(emitted))
                yield emitted

        if not self.reader.checkpoint.output_sizes[rank]:
            return None
        self.directory.write_chunks(name, iterate_chunks)
        if not (sum(sizes) or lost_ranges):  # The rank has only logged metrics.
            self.directory.delete(name)
            return None
        return ExportedFile(name, sum(sizes), hasher.hexdigest(), tuple(lost_ranges))
