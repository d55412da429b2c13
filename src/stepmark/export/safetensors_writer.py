"""Writes a checkpoint as one safetensors file and one output file for each rank."""

import re
from collections.abc import Iterator
from contextlib import closing
from dataclasses import dataclass

import msgspec
import xxhash

from stepmark.export.checkpoint_reader import CheckpointReader
from stepmark.export.conversion import StateConverter
from stepmark.export.destination import open_destination
from stepmark.parts.external_directory import PARTIAL_SUFFIX, ExternalDirectory
from stepmark.parts.layout import split_part
from stepmark.quorum.record import LostVariable

MANIFEST_NAME = "manifest.json"
_RANK_FILE_PATTERN = re.compile(r"rank-\d+\.(safetensors|output)")


class ExportedFile(msgspec.Struct):
    name: str
    size: int
    xxh3_64: str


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
    lost_variables: tuple[LostVariable, ...] = ()


def export_checkpoint(
    reader: CheckpointReader, url: str, rank: int | None, overwrite: bool
) -> Manifest:
    ranks = reader.list_ranks(rank)
    with reader.hold_lease(), closing(StateConverter(len(ranks))) as converter:
        directory = open_destination(url, overwrite)
        if overwrite:
            _delete_earlier_export(directory)
        exported = reader.map_ranks(_RankExporter(reader, converter, directory).copy_rank, ranks)
    checkpoint = reader.checkpoint
    manifest = Manifest(
        step=checkpoint.step,
        workers=len(checkpoint.parts),
        unix_time=checkpoint.unix_time,
        ranks=exported,
        lost_variables=reader.record.lost_variables,
    )
    directory.write(MANIFEST_NAME, msgspec.json.format(msgspec.json.encode(manifest)) + b"\n")
    return manifest


def _delete_earlier_export(directory: ExternalDirectory) -> None:
    """The directory must never hold the files of two steps."""
    directory.delete(MANIFEST_NAME)
    for name in directory.list_sizes():
        if _RANK_FILE_PATTERN.fullmatch(name.removesuffix(PARTIAL_SUFFIX)):
            directory.delete(name)


@dataclass(frozen=True)
class _RankExporter:
    reader: CheckpointReader
    converter: StateConverter
    directory: ExternalDirectory

    def copy_rank(self, rank: int) -> ExportedRank:
        return ExportedRank(rank, self._copy_state(rank), self._copy_output(rank))

    def _copy_state(self, rank: int) -> ExportedFile:
        name = f"rank-{rank:05d}.safetensors"
        encoded = self.converter.convert_state(split_part(self.reader.read_part(rank))[0])
        self.directory.write(name, encoded)
        return ExportedFile(name, len(encoded), xxhash.xxh3_64_hexdigest(encoded))

    def _copy_output(self, rank: int) -> ExportedFile | None:
        name, hasher = f"rank-{rank:05d}.output", xxhash.xxh3_64()

        def iterate_chunks() -> Iterator[memoryview]:
            hasher.reset()  # A retry starts over.
            for chunk in self.reader.iterate_output(rank):
                hasher.update(chunk)
                yield chunk

        if not (size := self.reader.checkpoint.parts[rank].output_size):
            return None
        self.directory.write_chunks(name, iterate_chunks)
        return ExportedFile(name, size, hasher.hexdigest())
