"""Finds the deletions that a table records outside its Parquet files.

A list of paths does not name a version of its table, so a deletion in any retained version counts.
"""

import gzip
import posixpath
import re
import threading
from collections.abc import Collection, Iterator
from functools import partial
from typing import Any
from urllib.parse import unquote

import msgspec

from stepmark.data.files.shard_files import ShardFile, ShardFiles
from stepmark.errors import DataError

_DELTA_FILE = re.compile(r"_delta_log/(\d{20})(?:\.json|(\.checkpoint)\.(?:.*\.)?(?:parquet|json))")
_DELTA_COLUMNS = [
    *(f"{action}.{field}" for action in ("add", "remove") for field in ("path", "deletionVector")),
    "sidecar.path",
]
_HUDI_BASE_FILE = re.compile(r"([^_]+)_\d+-\d+-\d+_\d+\.parquet")


def has_deletion_vectors(table: ShardFiles, file_names: Collection[str]) -> bool:
    """`table` has the root of a Delta Lake table. `file_names` have no directories."""
    if any(table.match_files(f"{prefix}deletion_vector_*.bin") for prefix in ("", "*/")):
        return True
    pointers = table.match_files("_delta_log/_last_checkpoint")
    version = _parse_file(table, pointers[0])[0].get("version", -1) if pointers else -1
    files = [
        file
        for file in table.match_files("_delta_log/*")
        if (match := _DELTA_FILE.fullmatch(file.name))
        if int(match[1]) > version or (match[2] and int(match[1]) == version)
    ]
    return any(
        entry.get("deletionVector") and _get_file_name(entry) in file_names
        for action in _read_actions(table, files)
        for entry in filter(None, map(action.get, ("add", "remove")))
    )


def _read_actions(table: ShardFiles, files: list[ShardFile]) -> Iterator[dict[str, Any]]:
    for actions in table.map_calls(partial(_parse_file, table), files):
        yield from actions
        for sidecar in filter(None, (action.get("sidecar") for action in actions)):
            matches = table.match_files(f"_delta_log/_sidecars/{_get_file_name(sidecar)}")
            yield from _read_actions(table, matches)


def _get_file_name(action: dict[str, Any]) -> str:
    return posixpath.basename(unquote(action.get("path", "")))


def has_delete_files(table: ShardFiles) -> bool:
    """`table` has the root of an Iceberg table. Its newest metadata lists all snapshots."""

    def get_version(file: ShardFile) -> int:
        match = re.match(r"metadata/v?(\d+)", file.name)
        return int(match[1]) if match else -1

    files = table.match_files("metadata/*.metadata.json")
    newest_version = max([0, *map(get_version, files)])
    return any(
        str(snapshot.get("summary", {}).get(name, 0)) != "0"
        for file in files
        if get_version(file) == newest_version
        for metadata in _parse_file(table, file)
        for snapshot in metadata.get("snapshots") or ()
        for name in ("total-delete-files", "added-delete-files")
    )


def find_hudi_log(files: ShardFiles, names: Collection[str]) -> str | None:
    """Return a log file of the file group of one of `names`. Those of change capture are none."""
    groups = {
        (name.removesuffix(match[0]), match[1])
        for name in names
        if (match := _HUDI_BASE_FILE.fullmatch(posixpath.basename(name)))
    }
    directories = sorted({directory for directory, _ in groups})
    for directory in directories:
        for log in (
            files.match_files(f"{directory}.*.log.*") if files.has_entries(directory) else ()
        ):
            group = posixpath.basename(log.name)[1:].partition("_")[0]
            if (directory, group) in groups and not log.name.endswith("cdc"):
                return log.name
    return None


def _parse_file(table: ShardFiles, file: ShardFile) -> list[dict[str, Any]]:
    """Return the rows of a Parquet file, or the objects of a JSON file."""
    import pyarrow as pa
    import pyarrow.parquet as pq

    content = table.read_ranges(file, [(0, file.size)], threading.Event()) if file.size else b""
    try:
        if file.name.endswith(".parquet"):
            rows = pq.ParquetFile(pa.BufferReader(content)).read(_DELTA_COLUMNS, use_threads=False)
            return list(rows.to_pylist())
        content = gzip.decompress(content) if content.startswith(b"\x1f\x8b") else content
        return msgspec.json.Decoder(dict[str, Any]).decode_lines(content) or [{}]
    except (ValueError, OSError, EOFError, pa.ArrowException) as error:
        raise DataError(
            f"cannot tell whether the table has deleted rows, because "
            f"{table.get_path(file.name)!r} cannot be parsed: {error}"
        ) from error
