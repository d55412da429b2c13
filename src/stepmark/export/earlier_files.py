"""Finds the files that earlier exports have written to a destination, and no others."""

import re
from contextlib import suppress
from pathlib import PurePosixPath

import msgspec

from stepmark.parts.external_directory import PARTIAL_SUFFIX, ExternalDirectory
from stepmark.state.torch.pretrained import ADAPTER_WEIGHTS_NAME

MANIFEST_NAME = "manifest.json"
WEIGHTS_NAME = "model.safetensors"
FILE_LIST_KEY = "stepmark.files"
"""In the metadata of each safetensors file of a weights export: the names of all its files."""
DCP_METADATA_NAME = ".metadata"
_RANK_FILE_PATTERN = re.compile(
    r"rank-\d{5,}(\.safetensors|\.output|-[0-9a-f]{16}\.distcp)(?P<claim>\.[0-9a-f]{16})*"
)
_MAX_HEADER_BYTES = 100_000_000
"""The limit of the safetensors format."""


class _ManifestFields(msgspec.Struct):
    format_version: int
    step: int
    workers: int
    ranks: msgspec.Raw


class _Header(msgspec.Struct):
    metadata: dict[str, str] = msgspec.field(name="__metadata__")


def list_earlier_files(directory: ExternalDirectory) -> list[str]:
    """Return them in an order in which an interrupted deletion can be repeated."""
    sizes = directory.list_sizes()
    names = [n for n in sizes if _RANK_FILE_PATTERN.fullmatch(n.removesuffix(PARTIAL_SUFFIX))]
    if DCP_METADATA_NAME in sizes and (data_names := [n for n in names if n.endswith(".distcp")]):
        metadata = _read_range(directory, DCP_METADATA_NAME, 0, sizes[DCP_METADATA_NAME])
        if any(name.encode() in metadata for name in data_names):  # It is not unpickled.
            names.insert(0, DCP_METADATA_NAME)
    if MANIFEST_NAME in sizes:
        with suppress(ValueError, IsADirectoryError):
            manifest = _read_range(directory, MANIFEST_NAME, 0, sizes[MANIFEST_NAME])
            msgspec.json.decode(manifest, type=_ManifestFields)
            names.insert(0, MANIFEST_NAME)
    # PEFT allows no dot in the name of an adapter, which is that of its directory.
    tensor_files = [f"{name}/{ADAPTER_WEIGHTS_NAME}" for name in sizes if "." not in name]
    tensor_files += sizes.keys() & {WEIGHTS_NAME, ADAPTER_WEIGHTS_NAME}
    lists = {name: _read_file_list(directory, name) for name in tensor_files}
    lists = {name: files for name, files in lists.items() if name in files}
    # A safetensors file that does not list itself has been replaced by another program.
    others = {name for files in lists.values() for name in files if name not in tensor_files}
    return [*names, *sorted(filter(is_inside_destination, others - lists.keys())), *lists]


def list_abandoned_files(directory: ExternalDirectory) -> list[str]:
    """Return the files that a killed overwrite has staged, unless its manifest names them."""
    sizes = directory.list_sizes()
    manifest = _read_range(directory, MANIFEST_NAME, 0, sizes[MANIFEST_NAME])
    matches = filter(None, map(_RANK_FILE_PATTERN.fullmatch, sizes))
    return [m[0] for m in matches if m["claim"] and m[0].encode() not in manifest]


def is_inside_destination(name: str) -> bool:
    path = PurePosixPath(name)
    return not path.is_absolute() and ".." not in path.parts


def _read_file_list(directory: ExternalDirectory, name: str) -> list[str]:
    """Return no names unless the file is one of a weights export."""
    try:
        size = int.from_bytes(_read_range(directory, name, 0, 8), "little")
        encoded = _read_range(directory, name, 8, size if size <= _MAX_HEADER_BYTES else 0)
        metadata = msgspec.json.decode(encoded, type=_Header).metadata
        return msgspec.json.decode(metadata.get(FILE_LIST_KEY, "[]"), type=list[str])
    except (FileNotFoundError, NotADirectoryError, IsADirectoryError, PermissionError, ValueError):
        return []


def _read_range(directory: ExternalDirectory, name: str, start: int, size: int) -> bytearray:
    buffer = bytearray(size)
    return buffer[: directory.read_into(name, memoryview(buffer), start)]
