"""Refuses the Parquet files of a table whose log decides which of their rows exist."""

import copy
import posixpath
from collections.abc import Iterable
from itertools import compress

from stepmark.data.files.deleted_rows import find_hudi_log, has_delete_files, has_deletion_vectors
from stepmark.data.files.directories import match_parquet_directory
from stepmark.data.files.shard_files import ShardFile, ShardFiles
from stepmark.data.rules import apply_rule
from stepmark.errors import DataError

_LOGS = [
    # The table's format, the first version of the input rules that refuses it, its log, and the
    # expression for its current files.
    ("a Delta Lake", 3, "_delta_log", "deltalake.DeltaTable(path, version=N).file_uris()"),
    ("a Hudi", 5, ".hoodie", "paths"),
    ("an Iceberg", 5, "metadata", "[task.file.file_path for task in table.scan().plan_files()]"),
]


def check_table_logs(files: ShardFiles, shards: list[ShardFile]) -> None:
    """A table's files must be named by their own paths, and hold no deleted rows."""
    if files.matcher_name != match_parquet_directory.__name__:
        return
    store, names = copy.copy(files), {shard.name for shard in shards}
    store.root = ""
    roots = _list_table_roots(files, names.difference(files.patterns))
    for table, rules_version, name, expression in _LOGS:
        for root in _find_logs(store, roots, name):
            pattern = "metadata/*.metadata.json"
            if name == "metadata" and not _select_root(store, root).match_files(pattern):
                continue
            path = store.get_path(f"{root}/{name}/")
            if apply_rule(rules_version, f"the files that {path!r} has removed are read"):
                raise DataError(
                    f"{path!r} is the log of {table} table, whose directory also holds removed "
                    "and uncommitted files. Pass the list of its current files: "
                    f"ParquetDataset({expression})."
                )
    if listed := names.intersection(files.patterns):
        _check_deleted_rows(files, store, listed)


def _check_deleted_rows(files: ShardFiles, store: ShardFiles, names: set[str]) -> None:
    def refuse_table(table: str, path: str, evidence: str, remedy: str) -> None:
        if apply_rule(5, f"the deleted rows of {path!r} are read"):
            raise DataError(
                f"the {table} table at {path!r} has {evidence}, so its Parquet files may hold "
                f"deleted rows. Write its current rows to other files, or {remedy}."
            )

    roots, file_names = _list_table_roots(files, names), set(map(posixpath.basename, names))
    for root in _find_logs(store, roots, "_delta_log"):
        if has_deletion_vectors(_select_root(store, root), file_names):
            remedy = "run REORG TABLE ... APPLY (PURGE) and VACUUM"
            refuse_table("Delta Lake", store.get_path(root), "deletion vectors", remedy)
    for root in _find_logs(store, roots, "metadata"):
        if has_delete_files(_select_root(store, root)):
            remedy = "run rewrite_data_files, rewrite_position_delete_files and expire_snapshots"
            refuse_table("Iceberg", store.get_path(root), "delete files", remedy)
    if log := find_hudi_log(files, names):
        path = files.get_path(posixpath.dirname(log))
        refuse_table("Hudi", path, "log files", "compact and clean it")


def _list_table_roots(files: ShardFiles, names: Iterable[str]) -> list[str]:
    """The dataset's root may be a partition of the table, or Iceberg's `data` directory."""
    directories = set()
    for name in names:
        path = files.root + name
        while path.startswith(files.root) or _is_inside_table(posixpath.basename(path)):
            if not (path := path.rpartition("/")[0]):
                break
            directories.add(path)
    return sorted(directories)


def _is_inside_table(name: str) -> bool:
    return "=" in name or name == "data"


def _find_logs(store: ShardFiles, roots: list[str], name: str) -> Iterable[str]:
    return compress(roots, store.map_calls(store.has_entries, [f"{r}/{name}/" for r in roots]))


def _select_root(store: ShardFiles, root: str) -> ShardFiles:
    table = copy.copy(store)
    table.root = f"{root}/"
    return table
