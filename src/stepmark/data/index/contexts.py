"""The context in which a file dataset is indexed when worker.steps does not open it itself."""

import shutil
import tempfile
from collections.abc import Callable
from contextlib import suppress
from contextvars import ContextVar
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path
from types import NoneType

from stepmark.data.files.shard_files import ShardFiles
from stepmark.data.generated import Dataset
from stepmark.data.index.file_lists import compare_file_lists
from stepmark.data.index.gathering import gather_results
from stepmark.data.index.index_exchange import IndexExchange, OpenDataset
from stepmark.data.index.indexing import active_indexes, get_cache_name, get_list_key
from stepmark.data.index.launch_lists import (
    create_change_error,
    describe_index,
    find_launch_list,
    is_launch_index,
    record_index,
)
from stepmark.data.index.shard_index import ShardIndex
from stepmark.data.index.spare_copies import check_spare_copies
from stepmark.data.layout import DatasetLayout
from stepmark.data.source import FileListStore, InputContext


@dataclass
class WrapperScope:
    """The opening of a user's dataset, and the file datasets that it has called meanwhile."""

    context: InputContext
    layouts: dict[Dataset, DatasetLayout] = field(default_factory=dict)
    is_lockstep: bool = True
    """All ranks have called the same file datasets so far, which a wrapper's cache can prevent."""

    def agree_on_call(self, name: str) -> bool:
        """Return whether all ranks open the dataset `name` next. An empty name stands for none."""
        if self.is_lockstep and not self.context.is_local:
            self.is_lockstep = len(set(self.context.all_gather(name.encode()))) == 1
        return self.is_lockstep


@dataclass
class _JobImport:
    """A worker before its assignment, and the indexes that module-level code has used, by key."""

    cache_directory: Path
    file_lists: FileListStore
    indexes: dict[str, tuple[ShardFiles, ShardIndex]] = field(default_factory=dict)


_job_import: _JobImport | None = None
wrapper_scope: ContextVar[WrapperScope | None] = ContextVar("wrapper_scope", default=None)
_get_index_exchange: Callable[[], IndexExchange] | None = None
"""In a process that runs the set-up ahead, it blocks until the assignment."""


def set_index_exchange(get_exchange: Callable[[], IndexExchange]) -> None:
    global _get_index_exchange
    _get_index_exchange = get_exchange


def begin_job_import(cache_directory: Path, file_lists: FileListStore) -> None:
    global _job_import
    _job_import = _JobImport(cache_directory, file_lists)


def is_importing_job() -> bool:
    return _job_import is not None and _get_index_exchange is None


def has_launch_list(format_name: str, files: ShardFiles) -> bool:
    key = get_list_key(format_name, files)
    return bool(_get_index_exchange and find_launch_list(_get_index_exchange().context, key))


def open_outside_steps(format_name: str, files: ShardFiles, open_dataset: OpenDataset) -> None:
    """Like IndexExchange.open_dataset, but it also works in a process that has no rank."""
    cache_name, key = get_cache_name(format_name, files), get_list_key(format_name, files)
    if _get_index_exchange:
        _get_index_exchange().open_dataset(cache_name, open_dataset, key)
        return
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as path:
        context = InputContext(0, 1, Path(path), lambda value: [value], lambda *_: None)
        if _job_import and _job_import.file_lists.find_list(key):
            context = replace(context, file_lists=_job_import.file_lists)
            with suppress(OSError):  # The cache is disposable.
                shutil.copy(_job_import.cache_directory / cache_name, path)
        open_dataset(context)
    if _job_import:
        _job_import.indexes[key] = files, active_indexes[Path(path, cache_name)]


def confirm_imported_indexes(exchange: IndexExchange) -> None:
    """Make the files that module-level code has used the launch's, or raise DataError.

    The process that replaces this one then imports the job with the launch's files.
    """
    for key, (files, index) in _job_import.indexes.items() if _job_import else ():
        if (file_list := find_launch_list(exchange.context, key)) is None:
            exchange.open_dataset(f"import-{key}", partial(_record_import, key, files, index))
        elif not is_launch_index(index, file_list):
            raise create_change_error(files)


def _record_import(key: str, files: ShardFiles, index: ShardIndex, context: InputContext) -> None:
    listed = [shard.file for shard in index.data.shards]
    compare_file_lists(context, lambda: listed, files.get_path, None)
    is_first = context.rank == 0
    gather_results(
        context,
        lambda: check_spare_copies(context, key, files, listed) if is_first else None,
        NoneType,
    )
    digests = context.all_gather(digest := describe_index(index).content_digest)
    if not record_index(
        context, key, files, index, is_proposer=digests.index(digest) == context.rank
    ):
        raise create_change_error(files)
