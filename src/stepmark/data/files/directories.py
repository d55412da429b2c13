"""Which files of a directory are a dataset's shards. Each match_ function is a DirectoryMatcher."""

import posixpath
import re
import threading
from typing import TypeVar

import msgspec

from stepmark.data.files.shard_files import ShardFile, ShardFiles, is_bookkeeping_directory
from stepmark.data.rules import apply_rule
from stepmark.errors import DataError

StructT = TypeVar("StructT")

_STATE_NAME = "state.json"
_SPLITS_NAME = "dataset_dict.json"
_SHARD_PATTERN = "data-*-of-*.arrow"
_BOOKKEEPING_FILE = re.compile(
    r"_.*|.*_\$folder\$|README|LICENSE|.*\.(?:md|txt|json|ya?ml|py|crc|md5|sha256|tmp|_COPYING_)",
    re.IGNORECASE,
)


class _DataFile(msgspec.Struct):
    filename: str


class _SavedState(msgspec.Struct):
    data_files: list[_DataFile] = msgspec.field(name="_data_files")


class _SavedSplits(msgspec.Struct):
    splits: list[str]


def match_parquet_directory(files: ShardFiles, pattern: str) -> list[ShardFile]:
    """Return all files except for bookkeeping. Hive and Impala do not use the suffix .parquet."""
    shards, released_shards = set(), set()
    for file in files.match_files(f"{pattern}/**/*"):
        directory, name = posixpath.split(file.name)
        if not (is_bookkeeping_directory(directory, pattern) or _BOOKKEEPING_FILE.fullmatch(name)):
            shards.add(file)
        if name.endswith(".parquet") and not any(
            part.startswith("_") and "=" not in part
            for part in file.name.split("/")[pattern.count("/") + 1 : -1]
        ):
            released_shards.add(file)
    defects = [
        f"these {description}: {files.describe_paths([file.name for file in difference])}"
        for description, difference in [
            ("files are omitted", shards - released_shards),
            ("bookkeeping files are read", released_shards - shards),
        ]
        if difference
    ]
    return list(shards if not defects or apply_rule(2, "; ".join(defects)) else released_shards)


def match_saved_directory(files: ShardFiles, pattern: str) -> list[ShardFile]:
    """Return the shards that Hugging Face's save_to_disk has listed in state.json.

    It writes that file after the shards, and does not delete those of an earlier call.
    """
    shards = {file.name: file for file in files.match_files(f"{pattern}/{_SHARD_PATTERN}")}
    states = {
        posixpath.dirname(file.name): file for file in files.match_files(f"{pattern}/{_STATE_NAME}")
    }
    for root in files.match_files(f"{pattern}/{_SPLITS_NAME}"):
        if posixpath.dirname(root.name) not in states:
            _refuse_splits(files, root)
    matches = []
    for directory in sorted({*states, *map(posixpath.dirname, shards)}):
        path = files.get_path(directory)
        advice = f"To read the files that are present, pass {f'{path}/{_SHARD_PATTERN}'!r}."
        if (state := states.get(directory)) is None:
            raise DataError(
                f"{path!r} has no {_STATE_NAME}, so save_to_disk may not have finished. {advice}"
            )
        for name in (file.filename for file in _read_json(files, state, _SavedState).data_files):
            if (shard := shards.get(f"{directory}/{name}")) is None:
                raise DataError(
                    f"{path!r} lacks the shard {name!r}, which its {_STATE_NAME} lists. {advice}"
                )
            matches.append(shard)
    return matches


def _refuse_splits(files: ShardFiles, root: ShardFile) -> None:
    path = files.get_path(posixpath.dirname(root.name))
    if apply_rule(2, f"the DatasetDict {path!r} is omitted"):
        splits = _read_json(files, root, _SavedSplits).splits
        raise DataError(
            f"{path!r} is a saved DatasetDict with the splits {splits}. Pass the directory of one "
            f"split: {', '.join(repr(f'{path}/{split}') for split in splits)}."
        )


def _read_json(files: ShardFiles, file: ShardFile, struct_type: type[StructT]) -> StructT:
    content = files.read_ranges(file, [(0, file.size)], threading.Event())
    try:
        return msgspec.json.decode(content, type=struct_type)
    except (msgspec.DecodeError, UnicodeError) as error:
        raise DataError(f"cannot parse {files.get_path(file.name)!r}: {error}") from error
