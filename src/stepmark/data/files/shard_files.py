"""Listing and range reads of shard files, independent of the file system."""

import errno
import fnmatch
import os
import re
import threading
from abc import ABC, abstractmethod
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import suppress
from pathlib import PurePosixPath
from typing import NoReturn, TypeVar

import msgspec

from stepmark.data.rules import apply_rule
from stepmark.errors import DataError, redact_credentials
from stepmark.retries import is_permanent

InputT = TypeVar("InputT")
ResultT = TypeVar("ResultT")
Paths = str | os.PathLike[str] | Iterable[str | os.PathLike[str]]
Ranges = list[tuple[int, int]]  # (offset, length)
# Returns the shards of the directories that match a pattern.
DirectoryMatcher = Callable[["ShardFiles", str], list["ShardFile"]]

_WILDCARD = re.compile(r"[*?\[]")
_BOOKKEEPING_DIRECTORY = re.compile(r"_[^=]*|lost\+found")  # "_key=value" is a partition.
_MAX_LISTED_PATHS = 5


class ShardFile(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """A listed file. `name` is relative to the root, and `version` changes when it is written."""

    encoded_name: bytes
    size: int
    version: str

    @property
    def name(self) -> str:
        return os.fsdecode(self.encoded_name)


_Matches = tuple[list[ShardFile], list[ShardFile], list[str]]


class ShardFiles(ABC):
    """The files that match some glob patterns, named relative to the patterns' common root.

    A pattern that matches a directory is passed to `match_directory`.
    """

    is_remote = False
    stream_buffer_bytes: int
    """The size of one request when a file is read sequentially."""

    def __init__(
        self, patterns: list[str], match_directory: DirectoryMatcher | None, url_prefix: str = ""
    ) -> None:
        self._match_directory = match_directory
        self.matcher_name = match_directory.__name__ if match_directory else ""
        literal_prefixes = [_WILDCARD.split(pattern)[0] for pattern in patterns]
        # commonpath would collapse the "//" of a URL.
        common_prefix = os.path.commonprefix(literal_prefixes)  # noqa: RUF071
        self.root = common_prefix[: common_prefix.rfind("/") + 1]
        self.patterns = sorted(pattern.removeprefix(self.root) for pattern in patterns)
        self._url_prefix = url_prefix

    def get_path(self, name: str) -> str:
        """Return the path or URL of `name`, for messages."""
        path = self._url_prefix + self.root + name
        return redact_credentials(path) if self.is_remote else path

    def describe_paths(self, names: Collection[str]) -> str:
        paths = [repr(self.get_path(name)) for name in sorted(names)[:_MAX_LISTED_PATHS]]
        omitted_count = len(names) - len(paths)
        return ", ".join(paths) + (f" and {omitted_count} more" if omitted_count else "")

    def describe_store(self) -> object:
        """Return what selects the data besides the paths, such as an endpoint, or else None."""
        return None

    def describe_credentials(self) -> object:
        """Return the secrets among the storage options, which must never be stored."""
        return None

    def has_entries(self, directory: str) -> bool:
        """Return False for a directory that is missing, or that this process may not list."""
        try:
            return bool(self._list_directory(directory))
        except OSError as error:
            if not is_permanent(error):
                raise
            return False

    def list_files(self) -> list[ShardFile]:
        """Return the matching files in sorted path order. Every pattern must match a file."""
        files: dict[str, ShardFile] = {}
        results = list(self.map_calls(self._match_committed_files, self.patterns))
        for pattern, (matches, _, _) in zip(self.patterns, results, strict=True):
            if not matches:
                raise DataError(
                    f"no file matches {self.get_path(pattern)!r}; expected a file or a glob "
                    "pattern such as 'directory/*.jsonl'"
                )
            for file in dict.fromkeys(matches):
                if file.name in files:
                    raise self._create_duplicate_error(file, file)
                files[file.name] = file
        files |= {file.name: file for _, extra_shards, _ in results for file in extra_shards}
        self._check_directories({name for _, _, names in results for name in names}, files)
        return sorted(files.values(), key=lambda file: file.name)

    def _check_directories(self, directories: set[str], shard_names: Iterable[str]) -> None:
        """Refuse a matched directory that has files, of which none is a shard."""
        for name in shard_names if directories else ():
            while name := name.rpartition("/")[0]:
                directories.discard(name)
        for directory in sorted(directories):
            try:
                entries = self._match_components(f"{directory}/", ["**"])
                if not any(isinstance(entry, ShardFile) for entry in entries):
                    continue
            except (OSError, DataError) as error:
                if not is_permanent(error):
                    raise
            path = self.get_path(directory)
            if apply_rule(2, f"the directory {path!r} is omitted"):
                raise DataError(
                    f"paths matches the directory {path!r}, but none of its files. Add a pattern "
                    f"such as {path + '/*'!r} to read them, or pass one that does not match it."
                )

    def check_aliases(
        self, files: list[ShardFile], has_records: Callable[[ShardFile], bool]
    ) -> None:
        """Refuse two names of a file with records. A cache may link all empty shards to one."""
        first_files: dict[str, ShardFile] = {}
        for file in files:
            first = first_files.setdefault(self._resolve_name(file.name), file)
            if first is not file and has_records(file):
                raise self._create_duplicate_error(first, file)

    def _create_duplicate_error(self, first: ShardFile, second: ShardFile) -> DataError:
        return DataError(
            f"paths matches one file twice, as {self.get_path(first.name)!r} and as "
            f"{self.get_path(second.name)!r}. Match each file once; MixedDataset can give some "
            "files a higher weight."
        )

    def read_ranges(self, file: ShardFile, ranges: Ranges, cancelled: threading.Event) -> bytes:
        """Return the concatenation of `ranges`, which must lie within `file`."""
        try:
            return self._read_ranges(file, ranges, cancelled)
        except OSError as error:
            description = f"{self.get_path(file.name)!r}, bytes {ranges[0][0]} to {sum(ranges[-1])}"
            _raise_read_error(error, description)

    def verify_size(self, file: ShardFile, cancelled: threading.Event) -> None:
        """Raise DataError unless `file` still has its listed size."""
        try:
            check_size(file, self._fetch_size(file, cancelled))
        except OSError as error:
            _raise_read_error(error, repr(self.get_path(file.name)))

    def match_files(self, pattern: str) -> list[ShardFile]:
        return [entry for entry in self._match_entries(pattern) if isinstance(entry, ShardFile)]

    def _match_entries(self, pattern: str) -> list[ShardFile | str]:
        try:
            return list(self._match_components("", pattern.split("/")))
        except OSError as error:
            _raise_read_error(error, repr(self.get_path(pattern)))

    def _match_committed_files(self, pattern: str) -> _Matches:
        """Spark's _temporary has the output of unfinished and failed tasks, at any depth."""
        files, extra_shards, directories = matches = self._match_pattern(pattern)

        def is_committed(name: str) -> bool:
            return "/_temporary/" not in f"/{name}/"

        names = [file.name for file in files + extra_shards] + directories
        is_selected = any(
            part.startswith("_") and fnmatch.fnmatch("_temporary", part)
            for part in pattern.split("/")
        )
        if is_selected or all(map(is_committed, names)):
            return matches
        paths = self.describe_paths([name for name in names if not is_committed(name)])
        if not apply_rule(2, f"these uncommitted files of Spark are matched: {paths}"):
            return matches
        return (
            [file for file in files if is_committed(file.name)],
            [file for file in extra_shards if is_committed(file.name)],
            list(filter(is_committed, directories)),
        )

    def _match_pattern(self, pattern: str) -> _Matches:
        """Return the matched shards, further shards, and the names of the matched directories.

        The further ones lie in directories beside matched files. Another pattern may match them.
        """
        entries = self._match_entries(pattern)
        files = [entry for entry in entries if isinstance(entry, ShardFile)]
        directories = [
            entry
            for entry in entries
            if isinstance(entry, str) and not is_bookkeeping_directory(entry, pattern)
        ]
        if self._match_directory is None or (files and not directories):
            return files, [], directories
        if not files:
            return self._match_directory(self, pattern), [], directories
        try:
            shards = set(self._match_directory(self, pattern)).difference(files)
        except DataError as error:
            if apply_rule(2, f"a directory is omitted despite this error: {error}"):
                raise
            return files, [], []
        paths = self.describe_paths([shard.name for shard in shards])
        if shards and not apply_rule(2, f"these files are omitted: {paths}"):
            return files, [], []
        return files, list(shards), directories

    def _match_components(self, directory: str, components: list[str]) -> Iterator[ShardFile | str]:
        """Expand a glob pattern below `directory`, which is empty or ends with a slash.

        A match that is no regular file is yielded as its name.

        The glob functions of Python and fsspec omit a directory whose listing fails, so a transient
        error would silently remove shards from the dataset.
        """
        component, *remainder = components
        if not _WILDCARD.search(component):
            if remainder:
                yield from self._match_components(f"{directory}{component}/", remainder)
            else:
                with suppress(FileNotFoundError, NotADirectoryError):
                    files = self._describe_file(directory + component)
                    yield files[0] if files else directory + component
            return
        if component == "**":
            self._check_no_cycle(directory)
            yield from self._match_components(directory, remainder or ["*"])
            remainder = components
        entries: dict[str, bool] = {}
        with suppress(FileNotFoundError, NotADirectoryError):
            entries = self._list_directory(directory)
        # An existing name is taken literally, so that paths may contain brackets.
        is_literal = component in entries and "*" not in component
        for name in [component] if is_literal else fnmatch.filter(entries, component):
            if name.startswith(".") and not component.startswith("."):
                continue
            if not remainder:
                yield from self._describe_file(directory + name)
                if entries[name]:
                    yield directory + name
            elif entries[name]:
                yield from self._match_components(f"{directory}{name}/", remainder)

    def _check_no_cycle(self, directory: str) -> None:
        target = self._resolve_name(directory)
        for parent in PurePosixPath(directory).parents:
            if self._resolve_name(f"{parent}/") == target:
                raise DataError(
                    f"{self.get_path(directory)!r} links to its own parent {target!r}, so '**' "
                    "matches files repeatedly"
                )

    def _resolve_name(self, name: str) -> str:
        """Return a string that is equal for all names of one file or directory."""
        return name

    @abstractmethod
    def map_calls(
        self, function: Callable[[InputT], ResultT], items: Iterable[InputT]
    ) -> Iterator[ResultT]:
        """Apply an I/O function to `items` in order, with the concurrency that suits the store."""

    @abstractmethod
    def _list_directory(self, directory: str) -> dict[str, bool]:
        """Map each entry's name to whether it may be a directory."""

    @abstractmethod
    def _describe_file(self, name: str) -> list[ShardFile]:
        """Return the file `name`, or an empty list if it is not a regular file."""

    @abstractmethod
    def _fetch_size(self, file: ShardFile, cancelled: threading.Event) -> int: ...

    @abstractmethod
    def _read_ranges(
        self, file: ShardFile, ranges: Ranges, cancelled: threading.Event
    ) -> bytes: ...


def is_bookkeeping_directory(name: str, pattern: str) -> bool:
    """Whether it is or lies in a directory such as Spark's _temporary, at or below a match.

    A pattern that ends with such a name, or with one such as "_*", selects it.
    """
    *parents, last = pattern.split("/")
    is_selected = _BOOKKEEPING_DIRECTORY.fullmatch(last) is not None
    parts = name.split("/")[len(parents) + is_selected :]
    return any(map(_BOOKKEEPING_DIRECTORY.fullmatch, parts))


def check_size(file: ShardFile, size: int) -> None:
    if size != file.size:
        raise OSError(errno.EINVAL, f"its size changed from {file.size} to {size} bytes")


def _raise_read_error(error: OSError, description: str) -> NoReturn:
    if is_permanent(error):
        raise DataError(redact_credentials(f"cannot read {description}: {error!s}")) from error
    error.add_note(f"while reading {description}")
    raise error
