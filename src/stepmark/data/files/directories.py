"""Which files of a directory are a dataset's shards. Each function is a DirectoryMatcher."""

import posixpath
import threading

import msgspec

from stepmark.data.files.shard_files import ShardFile, ShardFiles
from stepmark.errors import DataError

_STATE_NAME = "state.json"
_SHARD_PATTERN = "data-*-of-*.arrow"


class _DataFile(msgspec.Struct):
    filename: str


class _SavedState(msgspec.Struct):
    data_files: list[_DataFile] = msgspec.field(name="_data_files")


def match_parquet_directory(files: ShardFiles, pattern: str) -> list[ShardFile]:
    """Spark keeps logs and unfinished files in directories such as _temporary."""
    return [
        file
        for file in files.match_files(f"{pattern}/**/*.parquet")
        if not any(
            name.startswith("_") and "=" not in name
            for name in file.name.split("/")[pattern.count("/") + 1 : -1]
        )
    ]


def match_saved_directory(files: ShardFiles, pattern: str) -> list[ShardFile]:
    """Return the shards that Hugging Face's save_to_disk has listed in state.json.

    It writes that file after the shards, and does not delete those of an earlier call.
    """
    shards = {file.name: file for file in files.match_files(f"{pattern}/{_SHARD_PATTERN}")}
    states = {
        posixpath.dirname(file.name): file for file in files.match_files(f"{pattern}/{_STATE_NAME}")
    }
    matches = []
    for directory in sorted({*states, *map(posixpath.dirname, shards)}):
        path = files.get_path(directory)
        advice = f"To read the files that are present, pass {f'{path}/{_SHARD_PATTERN}'!r}."
        if (state := states.get(directory)) is None:
            raise DataError(
                f"{path!r} has no {_STATE_NAME}, so save_to_disk may not have finished. {advice}"
            )
        for name in _read_shard_names(files, state):
            if (shard := shards.get(f"{directory}/{name}")) is None:
                raise DataError(
                    f"{path!r} lacks the shard {name!r}, which its {_STATE_NAME} lists. {advice}"
                )
            matches.append(shard)
    return matches


def _read_shard_names(files: ShardFiles, state: ShardFile) -> list[str]:
    content = files.read_ranges(state, [(0, state.size)], threading.Event())
    try:
        return [file.filename for file in msgspec.json.decode(content, type=_SavedState).data_files]
    except (msgspec.DecodeError, UnicodeError) as error:
        raise DataError(f"cannot parse {files.get_path(state.name)!r}: {error}") from error
