"""Writes a checkpoint as one safetensors file and one output file for each rank."""

import re
from collections.abc import Iterator
from functools import partial

import msgspec
import xxhash

from stepmark.export.checkpoint_reader import CheckpointReader
from stepmark.export.destination import open_destination
from stepmark.parts.external_directory import PARTIAL_SUFFIX, ExternalDirectory
from stepmark.parts.layout import split_part
from stepmark.state import encode_safetensors, read_state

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


def export_checkpoint(
    reader: CheckpointReader, url: str, rank: int | None, overwrite: bool
) -> Manifest:
    ranks = reader.list_ranks(rank)
    with reader.hold_lease():
        directory = open_destination(url, overwrite)
        if overwrite:
            _delete_earlier_export(directory)
        exported = reader.map_ranks(partial(_export_rank, reader, directory), ranks)
    checkpoint = reader.checkpoint
    manifest = Manifest(
        step=checkpoint.step,
        workers=len(checkpoint.parts),
        unix_time=checkpoint.unix_time,
        ranks=exported,
    )
    directory.write(MANIFEST_NAME, msgspec.json.format(msgspec.json.encode(manifest)) + b"\n")
    return manifest


def _delete_earlier_export(directory: ExternalDirectory) -> None:
    """The directory must never hold the files of two steps."""
    directory.delete(MANIFEST_NAME)
    for name in directory.list_sizes():
        if _RANK_FILE_PATTERN.fullmatch(name.removesuffix(PARTIAL_SUFFIX)):
            directory.delete(name)


def _export_rank(reader: CheckpointReader, directory: ExternalDirectory, rank: int) -> ExportedRank:
    state = _export_state(reader, directory, rank)
    return ExportedRank(rank, state, _export_output(reader, directory, rank))


def _export_state(
    reader: CheckpointReader, directory: ExternalDirectory, rank: int
) -> ExportedFile:
    state = read_state(split_part(reader.read_part(rank))[0])
    name, encoded = f"rank-{rank:05d}.safetensors", encode_safetensors(state)
    directory.write(name, encoded)
    return ExportedFile(name, len(encoded), xxhash.xxh3_64_hexdigest(encoded))


def _export_output(
    reader: CheckpointReader, directory: ExternalDirectory, rank: int
) -> ExportedFile | None:
    name, hasher = f"rank-{rank:05d}.output", xxhash.xxh3_64()

    def iterate_chunks() -> Iterator[memoryview]:
        hasher.reset()  # A retry starts over.
        for chunk in reader.iterate_output(rank):
            hasher.update(chunk)
            yield chunk

    if not (size := reader.checkpoint.parts[rank].output_size):
        return None
    directory.write_chunks(name, iterate_chunks)
    return ExportedFile(name, size, hasher.hexdigest())
