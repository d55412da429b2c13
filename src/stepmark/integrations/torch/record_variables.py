"""Selects the variables that hold a dataset's records, which a resume compares though constant.

Other constants may differ between processes, as a temporary path or a handle does.
"""

import functools
import itertools
import os
import time
from collections.abc import Callable, Sized
from contextlib import suppress
from typing import Any, cast

import numpy as np
import torch

from stepmark.data.array_samples import compute_sample_digest
from stepmark.data.digests import compute_value_digest
from stepmark.data.source import InputContext
from stepmark.encoding import is_library_instance
from stepmark.integrations.torch.loader_variables import Digests, LoaderVariableReader, is_declared
from stepmark.integrations.torch.named_files import (
    MAX_VARIABLE_COUNT,
    compute_files_digest,
    list_all_paths,
    list_named_files,
    read_versions,
)
from stepmark.integrations.torch.table_digests import compute_table_digest, is_path, is_table
from stepmark.integrations.torch.trial_process import ReportProgress
from stepmark.integrations.torch.whole_files import WholeFileDigester, WriteScanner, list_rank_paths
from stepmark.worker.user_code import is_job_module

MAX_MAPPED_BYTES = 16 * 2**20
"""What each snapshot reads of all read-only arrays, which may be files of any size."""
_FILES_SUFFIX = ".<file content>"
_WHOLE_INFIX = ".<part "
_SCAN_SECONDS, _LAST_SCAN_SECONDS = 0.005, 5.0
"""How long a snapshot looks for writes outside the sample, and one after which no step follows."""
_MIN_RECORD_COUNT = 16
_MAX_RECORD_DEPTH = 3
_NUMERIC_TYPES = (type(None), bool, int, float, bytes, np.number, np.bool_)


class RecordVariables:
    """Covers the dataset's attributes, and the globals of the job's file that the loader names."""

    def __init__(self, reader: LoaderVariableReader, report_progress: ReportProgress) -> None:
        @functools.cache
        def count_records(owner_name: str) -> int:
            """Of the dataset that has the variable. A smaller constant may be a random sample."""
            owner = reader.values.get(owner_name)
            if hasattr(type(owner), "__getitem__") and hasattr(type(owner), "__len__"):
                with suppress(TypeError, NotImplementedError):
                    return len(cast(Sized, owner))
            return 0 if owner_name == "dataset" else count_records("dataset")

        variables = {
            name: value
            for name, value in reader.values.items()
            if name.startswith("dataset.") or "." not in name
        }
        values = {
            name: value
            for name, value in variables.items()
            if _holds_records(value, functools.partial(count_records, name.rpartition(".")[0]))
        }
        # The reader's digest omits the content of a mapped file.
        self.mapped = {
            name: value
            for name, value in values.items()
            if isinstance(value, np.ndarray) and not (value.flags.writeable or value.flags.owndata)
        }
        self.digests = {  # The order of a dict may be that of a directory.
            name: compute_value_digest(value) if type(value) is dict else reader.digests[name]
            for name, value in values.items()
        }
        self._files = _find_files(variables)
        self.digests |= self._sample_mappings() | {
            name: compute_files_digest(paths) for name, paths in self._files.items()
        }
        self._named_values = {n: variables[n.removesuffix(_FILES_SUFFIX)] for n in self._files}
        mapped_files = {
            name: array.filename
            for name, array in self.mapped.items()
            if array.nbytes > MAX_MAPPED_BYTES // len(self.mapped) and isinstance(array, np.memmap)
        }
        self._named_values |= mapped_files
        self.files_time: float | None = None
        """When the launch digested the files, if some of them are outside the sample."""
        self._scanner = WriteScanner({})
        self._is_last_snapshot: Callable[[], bool] = lambda: False
        watched = self._files | {name: list_all_paths(path) for name, path in mapped_files.items()}
        self._file_versions = {n: (paths, read_versions(paths)) for n, paths in watched.items()}
        table_digests: dict[int, int] = {}  # By id: the splits of a dataset share one table.
        for name, table in _find_tables(variables).items():
            if name not in values and not is_declared(name, reader.process_local):
                if id(table) not in table_digests:
                    table_digests[id(table)] = compute_table_digest(table, report_progress)
                self.digests[name] = table_digests[id(table)]

    def digest_whole_files(self, context: InputContext) -> None:
        """A collective. A recovery compares no files, so it reads none."""
        self._is_last_snapshot = context.is_last_snapshot
        if context.is_own_checkpoint and context.saved_fingerprint:  # A new phase has none.
            return
        paths = {name: list_all_paths(value) for name, value in self._named_values.items()}
        summary = b"%d" % compute_value_digest(
            [(len(p), self.digests[n]) for n, p in paths.items()]
        )
        is_shared = len(set(context.all_gather(summary))) == 1
        rank, rank_count = (context.rank, context.world_size) if is_shared else (0, 1)
        report_progress = functools.partial(
            context.report_progress, "digesting the dataset's files"
        )
        digester = WholeFileDigester(rank, rank_count, report_progress)
        for name, variable_paths in paths.items():
            if (digest := digester.compute_digest(variable_paths)) is not None:
                self.digests[f"{name}{_WHOLE_INFIX}{rank + 1} of {rank_count}>"] = digest
        self._create_scanner(time.time())

    def keep_whole_digests(self, saved: Digests, files_time: float | None) -> None:
        """Call it in a recovery. Keep the digest of each variable whose sample is unchanged."""
        self.digests |= {
            name: digest
            for name, digest in saved.items()
            if (sampled := get_sampled_name(name)) != name and sampled in saved
            if self.digests.get(sampled) == saved[sampled]
        }
        # This machine's copy of the files may be newer than the launch.
        times = [
            change_time / 1e9
            for name, (paths, versions) in self._file_versions.items()
            if name in saved and len(paths) > 1
            for _, change_time in versions
        ]
        if files_time is None or max(times, default=0) > files_time:
            files_time = time.time()
        self._create_scanner(files_time)

    def _create_scanner(self, files_time: float) -> None:
        """Cover the files of this rank's digests. `_file_versions` covers a short list."""
        rank_paths = {}
        for name in self.digests:
            sampled_name, _, part = name.partition(_WHOLE_INFIX)
            if part and sampled_name in self._files:
                paths = list_all_paths(self._named_values[sampled_name])
                number, rank_count = map(int, part.removesuffix(">").split(" of "))
                if len(paths) > len(self._files[sampled_name]):
                    rank_paths[sampled_name] = list_rank_paths(paths, number - 1, rank_count)
        self._scanner = WriteScanner(rank_paths)
        self.files_time = files_time if rank_paths else None

    def is_file(self, name: str) -> bool:
        name = get_sampled_name(name)
        return name in self.mapped or name in self._files

    def list_changed_files(self) -> list[str]:
        """The loop may write to a file that the dataset maps or names."""
        names = [n for n, digest in self._sample_mappings().items() if digest != self.digests[n]]
        names += [
            n for n, (paths, old) in self._file_versions.items() if read_versions(paths) != old
        ]
        if self.files_time is not None:
            timeout = _LAST_SCAN_SECONDS if self._is_last_snapshot() else _SCAN_SECONDS
            names += self._scanner.list_written_names(self.files_time, timeout)
        return names

    def _sample_mappings(self) -> Digests:
        max_bytes = MAX_MAPPED_BYTES // max(len(self.mapped), 1)
        return {name: compute_sample_digest(v, max_bytes) for name, v in self.mapped.items()}


def get_sampled_name(name: str) -> str:
    """Return the name of the sample's digest, if `name` is that of the whole files' digest."""
    return name.partition(_WHOLE_INFIX)[0]


def get_variable_name(name: str) -> str:
    """Return what `process_local` needs for the digest `name`."""
    return get_sampled_name(name).removesuffix(_FILES_SUFFIX)


def _find_files(variables: dict[str, Any]) -> dict[str, list[str]]:
    """The files of a Hugging Face dataset hold a random fingerprint, and its rows are compared."""
    datasets = [n for n, v in variables.items() if is_library_instance(v, "datasets", "Dataset")]
    named = (
        (name + _FILES_SUFFIX, paths)
        for name, value in variables.items()
        if not is_declared(name, [*datasets, "__file__"]) and (paths := list_named_files(value))
    )
    return dict(itertools.islice(named, MAX_VARIABLE_COUNT))


def _find_tables(variables: dict[str, Any]) -> dict[str, Any]:
    """A Hugging Face dataset has two: its rows, and the indices of a selection or a shuffle."""
    datasets = {n: v for n, v in variables.items() if is_library_instance(v, "datasets", "Dataset")}
    tables = {n: v for n, v in variables.items() if is_table(v) and not is_declared(n, datasets)}
    for name, dataset in datasets.items():
        for field in ("_data", "_indices"):
            if (wrapper := getattr(dataset, field)) is not None:
                tables[f"{name}.{field}"] = wrapper.table
    return tables


def _holds_records(value: Any, count_records: Callable[[], int]) -> bool:
    if _is_array(value):
        length = max(value.shape, default=0)
    elif type(value) is dict:
        return _holds_records(list(value.values()), count_records) and not any(map(is_path, value))
    elif type(value) in (list, tuple) and value and _is_record(value[0], _MAX_RECORD_DEPTH):
        length = 0 if all(map(_is_descriptor, value)) else len(value)
        if all(map(_is_array, value)):  # Columns or shards.
            length = max(length, sum(max(array.shape, default=0) for array in value))
    else:
        return False
    return length >= _MIN_RECORD_COUNT and length >= count_records()


def _is_descriptor(value: Any) -> bool:
    """The numbers of open files differ between processes."""
    return type(value) is int and value > 2 and os.path.isfile(f"/proc/self/fd/{value}")


def _is_array(value: Any) -> bool:
    if isinstance(value, np.ndarray):
        return value.dtype.kind in "biufc"
    return type(value) is torch.Tensor and not value.is_nested


def _is_record(value: Any, depth: int) -> bool:
    """One with a path is left to compute_table_digest."""
    if type(value) in (list, tuple, dict):
        items = value.values() if type(value) is dict else value
        return depth > 0 and all(_is_record(item, depth - 1) for item in items)
    if is_job_module(str(type(value).__module__)) and hasattr(value, "__dict__"):
        return _is_record(vars(value), depth)
    if type(value) is str:
        return not is_path(value)
    return isinstance(value, _NUMERIC_TYPES) or _is_array(value)
