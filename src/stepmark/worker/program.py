"""Fingerprints what a job's results depend on, and compares that with a checkpoint's."""

import json
import os
import platform
import sys
from collections.abc import Collection, Iterable
from pathlib import Path

import xxhash

from stepmark.data.index.own_writes import own_writes
from stepmark.errors import DataError, MismatchError
from stepmark.protocol.config import split_target
from stepmark.protocol.fingerprint import (
    ARITHMETIC_SETTING,
    HASH_SEED_SETTING,
    LIBRARY_PREFIX,
    VERSION_3_CODE_SETTING,
)
from stepmark.state.sources import get_module_file, resolve_uninstalled_source
from stepmark.system_calls import create_memory_file
from stepmark.worker import user_code
from stepmark.worker.arithmetic import compute_arithmetic_digest
from stepmark.worker.torch_settings import preload_torch_in_fork_server, wrap_communication_hooks
from stepmark.worker.user_code import GENERATED, LIBRARIES, Import, get_library_name, predict_import

_THREAD_VARIABLES = ("OMP_NUM_THREADS", "MKL_NUM_THREADS", "OPENBLAS_NUM_THREADS")
DEPENDENCIES_SETTING = "dependencies"
"""As an argument of --allow-change, every library that only other libraries import."""
_HASH_SEED = os.environ.get(HASH_SEED_SETTING) or "random"
"""A value that the job assigns has no effect on this process."""


class LibraryMismatchError(MismatchError):
    """Only versions of libraries differ, so another machine may be able to run the rank."""


class Program:
    """Imports the job. A process has one.

    The coordinator compares `environment`, which is known once the job is loaded. Later imports
    differ between ranks, so each rank stores them in its snapshots and compares them itself.
    """

    def __init__(
        self,
        target: str,
        args: tuple[str, ...],
        allowed_changes: Collection[str],
        args_fingerprint: str,
    ):
        self._log = os.fdopen(create_memory_file("stepmark-imports"), "rb")
        os.environ[user_code.IMPORT_LOG_VARIABLE] = f"/proc/{os.getpid()}/fd/{self._log.fileno()}"
        wrap_communication_hooks()  # It installs the import hook, which caches that variable.
        self._known_modules = set(sys.modules)
        """Those that Stepmark itself has loaded cannot affect the job's results."""
        self.function, entry_file = user_code.load_function(target, args)
        preload_torch_in_fork_server()
        own_writes.watch_directories([str(entry_file.parent)])
        self.environment = _describe_environment(target, args_fingerprint, entry_file)
        self.environment[ARITHMETIC_SETTING] = compute_arithmetic_digest()
        self.has_changed = False
        """Whether an import differs from the checkpoint's, and --allow-change accepted that."""
        self.allowed_changes = allowed_changes
        self._command_changes = frozenset(allowed_changes)
        """Unlike `allowed_changes`, they do not expire at the launch's first commit."""
        self.is_recovery = False
        self._imports: dict[str, Import] = {}
        """Of this process and its children."""
        self._imports_by_path: dict[tuple[str, str], Import] = {}
        self._program_checksums: dict[str, int] = {}
        self._saved_imports: dict[str, Import] = {}
        """Of the rank's earlier processes."""

    def capture_record(self) -> bytes:
        """Return the record for a snapshot."""
        self._log_dependencies()
        self.check_imports()
        return json.dumps(self._saved_imports | self._imports, sort_keys=True).encode()

    def restore_record(self, record: bytes) -> None:
        """Raise MismatchError if something that an earlier process imported has changed since."""
        self._log_dependencies()
        self.check_imports()
        saved = {key: Import(*fields) for key, fields in json.loads(record).items()}
        self._saved_imports |= saved  # After a resize, a rank continues several.
        self._imports |= {key: saved[key] for key in saved if saved[key].fingerprint == GENERATED}
        known = {key: each for key, each in self._imports.items() if each.fingerprint != GENERATED}
        for key in known.keys() - saved.keys():
            if key.startswith(user_code.DEPENDENCY_PREFIX):  # It may replace a vendored copy.
                known.setdefault(f"{user_code.SHADOWING_PREFIX}{get_library_name(key)}", known[key])
        self._compare_imports(
            {key: known.get(key) or predict_import(key, saved[key]) for key in saved}
        )

    def list_saved_libraries(self) -> set[str | None]:
        """Return the libraries of the restored snapshot, which may no longer be installed."""
        return set(map(get_library_name, self._saved_imports))

    def check_imports(self) -> None:
        """Raise MismatchError if an import since the last call differs from an earlier one."""
        if not (data := self._log.read()):
            return
        *lines, unfinished_line = data.split(b"\n")
        self._log.seek(-len(unfinished_line), os.SEEK_CUR)
        for key, *fields in map(json.loads, lines):
            if not key:
                self._add_program_run(user_code.ProgramRun(*fields))
                continue
            actual = Import(*fields)
            self._imports.setdefault(key, actual)
            if key.startswith(LIBRARY_PREFIX):
                continue  # A child may have another sys.path, and so predict another version.
            if self._imports_by_path.setdefault((key, actual.relative_path), actual) != actual:
                name = get_library_name(key) or actual.get_path()
                raise MismatchError(
                    f"{name} has changed while the job was running, and has been imported again, "
                    "so a resume could not repeat these steps; restore it and resume"
                )
        self._compare_imports(self._imports)

    def _add_program_run(self, run: user_code.ProgramRun) -> None:
        if not (entry := run.describe_file()):
            return
        key, actual = entry
        path = Path(os.fsdecode(bytes.fromhex(run.hexadecimal_path)))
        if key not in self._imports:
            own_writes.watch_directories([str(path.parent)])
        is_new = key not in self._imports and run.is_newer_than_process()
        if is_new or (key in self._program_checksums and own_writes.has_written(str(path))):
            self._imports[key] = actual._replace(fingerprint=GENERATED)
        if self._imports.setdefault(key, actual).fingerprint == GENERATED:
            return
        if self._program_checksums.setdefault(key, run.checksum) != run.checksum:
            raise MismatchError(
                f"{actual.get_path()} has changed while the job was running, and has been run "
                "again, so a resume could not repeat these steps; restore it and resume. If the "
                "job generates it, write it outside the target's directory"
            )

    def _log_dependencies(self) -> None:
        names = set(sys.modules) - self._known_modules
        self._known_modules |= names
        user_code.log_dependencies(names)

    def _compare_imports(self, imports: dict[str, Import]) -> None:
        differences, is_machine_fault = [], True
        for key, actual in imports.items():
            expected = self._saved_imports.get(key, actual)
            fingerprints = {actual.fingerprint, expected.fingerprint}
            if len(fingerprints) == 1 or GENERATED in fingerprints:
                continue
            name, text = "code", f"{actual.get_path()} has changed"
            if library := get_library_name(key):
                name = library
                text = f"{name} is {actual.fingerprint}, expected {expected.fingerprint}"
            if key.startswith(user_code.DEPENDENCY_PREFIX):
                if self.is_recovery and self._command_changes & {name, DEPENDENCIES_SETTING}:
                    continue  # The machines may differ for as long as the command runs.
                name = name if name in self.allowed_changes else DEPENDENCIES_SETTING
            if name in self.allowed_changes:
                self.has_changed = True
                self._saved_imports[key] = actual
            else:
                differences.append(f"{text} (--allow-change {name} accepts this)")
                is_machine_fault &= library is not None
        if differences:
            text = "; ".join(dict.fromkeys(differences))  # A file may have two keys.
            # A DataError moves the rank, and another spare may have the checkpoint's libraries.
            machine_error_type = DataError if self.is_recovery else LibraryMismatchError
            error_type = machine_error_type if is_machine_fault else MismatchError
            raise error_type(f"the program differs from the checkpoint's: {text}")


def _describe_environment(target: str, args_fingerprint: str, entry_file: Path) -> dict[str, str]:
    name = split_target(target)[1]
    # The target's file counts twice, since another module may have a function of the same name.
    digests = [
        user_code.get_imported_digest(entry_file),
        *user_code.list_module_digests(entry_file),
    ]
    code = f"{name}@{_combine_digests(digests)}"
    earlier_code = f"{name}@{_compute_version_3_code_digest(entry_file)}"
    return {
        "args": args_fingerprint,
        "code": code,
        **({VERSION_3_CODE_SETTING: earlier_code} if earlier_code != code else {}),
        HASH_SEED_SETTING: _HASH_SEED,
        "python": ".".join(platform.python_version_tuple()[:2]),
        **{name: str(sys.modules[name].__version__) for name in LIBRARIES if name in sys.modules},
        **user_code.get_library_versions(),
        **{name: os.environ[name] for name in _THREAD_VARIABLES if name in os.environ},
    }


def _combine_digests(digests: Iterable[str]) -> str:
    return xxhash.xxh3_64_hexdigest(bytes.fromhex("".join(sorted(digests))))


def _compute_version_3_code_digest(entry_file: Path) -> str:
    """Digest entry_file, and the uninstalled files below its directory or the working directory."""
    roots = (entry_file.parent, Path.cwd())
    files = {entry_file}
    for module in list(sys.modules.values()):
        file = get_module_file(module)
        path = None if "-packages/" in file else resolve_uninstalled_source(file)
        if path and any(map(path.is_relative_to, roots)) and path.is_file():
            files.add(path)
    return _combine_digests(map(user_code.get_imported_digest, files))
