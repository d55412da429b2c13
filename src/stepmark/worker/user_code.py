"""Imports the user's function, tells its code from installed code, and logs what it imports."""

import functools
import importlib
import importlib.util
import inspect
import json
import os
import py_compile
import runpy
import sys
import time
import zlib
from collections.abc import Callable, Iterable
from contextlib import suppress
from importlib.machinery import PathFinder, SourceFileLoader, SourcelessFileLoader
from pathlib import Path
from types import CodeType, ModuleType
from typing import Any, NamedTuple
from zipimport import zipimporter

import xxhash

from stepmark.errors import UsageError
from stepmark.protocol.config import split_target
from stepmark.protocol.fingerprint import LIBRARY_PREFIX
from stepmark.state.sources import get_module_file, import_observers, resolve_uninstalled_source
from stepmark.state.variables.clock_readings import clock_history
from stepmark.worker.library_versions import find_named_files, find_version, list_imported_packages

SCRIPT_MODULE_NAME = "stepmark_job"
"""The module name of a target file. Snapshots store it in the names of the job's classes."""
JOB_FILE_VARIABLE = "STEPMARK_JOB_FILE"
IMPORT_LOG_VARIABLE = "STEPMARK_IMPORT_LOG"
"""Names the file to which a worker and its child processes append their imports."""
TARGET_PACKAGE_VARIABLE = "STEPMARK_TARGET_PACKAGE"
"""Tells a child process that is not forked the package of a MODULE:FUNCTION target."""
SEARCH_PATH_VARIABLE = "STEPMARK_SEARCH_PATH"
"""The worker's sys.path at the end of the job's import."""
LIBRARIES = ("numpy", "scipy", "torch", "jax")
"""They are logged whichever code imports them."""
DEPENDENCY_PREFIX = "dependency:"
"""Of the key of a loaded library that no file of the job imports."""
SHADOWING_PREFIX = f"{DEPENDENCY_PREFIX}shadowing:"
"""The same, if a directory that was added to sys.path has replaced another installed copy."""
GENERATED = "generated"
"""Replaces the digest of another program's file that was newer than the worker at its first run."""
START_TIME = time.time()
_CHECKED_HASH_FLAGS = b"\3\0\0\0"
_INITIAL_DIRECTORY = Path.cwd()
_target_packages: list[str] = []
_job_files: dict[str, str] = {}
"""By module name. A module that was loaded by path need not be in sys.modules."""
_imported_digests: dict[Path, str] = {}
"""Of each source file of the job, when it was imported."""
_library_versions: dict[str, str] = {}
"""By key, of the libraries that the job's files import in this process."""
_import_callbacks: dict[str, list[Callable[[], object]]] = {}
_searched_files: set[Path] = set()
"""Those of them that an import statement finds, unlike a file that is loaded by its path."""


class Import(NamedTuple):
    fingerprint: str | None
    """A library's version, or a file's digest."""
    relative_path: str

    def get_path(self) -> Path:
        return Path(os.path.normpath(_get_job_directory() / self.relative_path))


def load_function(target: str, args: tuple[str, ...]) -> tuple[Callable[[Any], object], Path]:
    """Return the function that target names, and the file of its module."""
    location, name = split_target(target)
    sys.argv = [location, *args]
    install_import_hook()
    os.environ.pop(TARGET_PACKAGE_VARIABLE, None)
    _target_packages.clear()  # The wrapper with which `stepmark check` loads it is not job code.
    if location.endswith(".py"):
        os.environ[JOB_FILE_VARIABLE] = str(Path(location).absolute())
        sys.path.insert(0, str(Path(location).resolve().parent))
        sys.path.append(str(Path(__file__).with_name("import_path")))
        module_name = SCRIPT_MODULE_NAME
    else:
        depth = 2 if location.startswith("stepmark.") else 1
        _target_packages.append(".".join(location.split(".")[:depth]))
        os.environ[TARGET_PACKAGE_VARIABLE] = _target_packages[-1]
        sys.path.insert(0, os.getcwd())
        module_name = location
    _log_started_programs()
    module = importlib.import_module(module_name)
    os.environ[SEARCH_PATH_VARIABLE] = os.pathsep.join(map(str, sys.path))
    function = getattr(module, name, None)
    if not callable(function):
        raise UsageError(f"{location} has no function named {name!r}")
    try:
        inspect.signature(function, follow_wrapped=False).bind(None)
    except TypeError:
        raise UsageError(
            f"{target} must take one argument, the stepmark.Worker: def {name}(worker)"
        ) from None
    return function, Path(module.__file__ or location).resolve()


def _log_started_programs() -> None:
    """Log the files below the job's directory that other Python programs or runpy execute.

    Such an entry has an empty key, and the fields of ProgramRun.
    """
    os.environ["STEPMARK_JOB_DIRECTORY"] = directory = os.path.join(
        _get_job_directory().resolve(), ""
    )
    entries = (str(Path(__file__).with_name("startup_path")), os.environ.get("PYTHONPATH"))
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, entries))
    run_path = runpy.run_path

    @functools.wraps(run_path)
    def log_and_run_path(path_name: str, *args: Any, **options: Any) -> dict[str, Any]:
        if (path := os.path.abspath(path_name)).startswith(directory):
            with suppress(OSError):  # A directory has a __main__.py, which the import hook logs.
                checksum = zlib.crc32(Path(path).read_bytes())
                _log_import("", os.fsencode(path).hex(), checksum, os.stat(path).st_ctime)
        return run_path(path_name, *args, **options)

    runpy.run_path = log_and_run_path


class ProgramRun(NamedTuple):
    """A file as another program or runpy has executed it."""

    hexadecimal_path: str
    checksum: int
    change_time: float

    def describe_file(self) -> tuple[str, Import] | None:
        """Return the key and the digest, unless the file is a library's or has been deleted."""
        path = Path(os.fsdecode(bytes.fromhex(self.hexadecimal_path)))
        relative_path = os.path.relpath(path, _get_job_directory().resolve())
        with suppress(OSError):
            if _is_job_code("", str(path)):
                content, digest = path.read_bytes(), f"CRC {self.checksum}"  # If it has changed.
                if zlib.crc32(content) == self.checksum:
                    digest = xxhash.xxh3_64_hexdigest(content)
                return f"./{relative_path}", Import(digest, relative_path)
        return None

    def is_newer_than_process(self) -> bool:
        return self.change_time > START_TIME or clock_history.has_wall_time(self.change_time)


def prepare_child_process() -> None:
    """Log the imports of a child that multiprocessing has started without a fork."""
    _target_packages[:] = filter(None, [os.environ.get(TARGET_PACKAGE_VARIABLE)])
    install_import_hook()


def get_imported_digest(path: Path) -> str:
    """Return the digest of a resolved path as it was imported, or else as it is now."""
    return _imported_digests.get(path) or xxhash.xxh3_64_hexdigest(path.read_bytes())


def list_module_digests(entry_file: Path) -> list[str]:
    """Return the digests of entry_file and of the job's loaded source files.

    A file that is loaded by path counts only below entry_file's directory. Elsewhere, libraries
    generate such files for each machine or process.
    """
    paths = (Path(_job_files[name]).resolve() for name in _job_files.keys() & sys.modules.keys())
    files = {p for p in paths if p in _searched_files or p.is_relative_to(entry_file.parent)}
    return [get_imported_digest(path) for path in {entry_file, *filter(Path.is_file, files)}]


def is_job_module(module_name: str) -> bool:
    """Whether an imported module is in the package that the target names, or is not installed."""
    file = get_module_file(sys.modules.get(module_name)) or _job_files.get(module_name, "")
    package = module_name.partition(".")[0]
    if module_name not in _job_files and package != module_name:
        # A library may generate its submodules elsewhere, as PyTorch's compiler does.
        package_file = get_module_file(sys.modules.get(package))
        if package_file and not _is_job_code(module_name, package_file):
            return False
    return _is_job_code(module_name, file)


def _is_job_code(module_name: str, file: str) -> bool:
    packages = (SCRIPT_MODULE_NAME, *_target_packages)
    is_in_target = any(f"{module_name}.".startswith(f"{package}.") for package in packages)
    path = resolve_uninstalled_source(file)
    return is_in_target or bool(
        path and not any(str(path) in _list_installed_files(parent) for parent in path.parents)
    )


@functools.cache
def _list_installed_files(directory: Path) -> frozenset[str]:
    """`pip install --target` puts libraries in any directory."""
    lines = (
        line for r in directory.glob("*.dist-info/RECORD") for line in r.read_text().split("\n")
    )
    return frozenset(f"{directory}/{line.rsplit(',', 2)[0]}" for line in lines)


@functools.cache
def install_import_hook() -> None:
    """Log each of LIBRARIES and each file of the job when it is imported, by whichever finder."""
    _get_log_path()
    get_code, exec_module = SourceFileLoader.get_code, SourceFileLoader.exec_module

    def log_and_get_code(self: SourceFileLoader, fullname: str) -> CodeType | None:
        if self.name in LIBRARIES:
            _log_import(self.name, _read_version(self.name), "")
        elif _is_job_code(self.name, os.fspath(self.path)):
            path = Path(self.path).absolute()
            _job_files[self.name] = str(path)
            relative_path = os.path.relpath(path, _get_job_directory())
            key, digest = _create_module_key(self.name, path), _compute_file_digest(path)
            _log_import(key or f"./{relative_path}", digest, relative_path)
            if digest:
                _imported_digests[path.resolve()] = digest
            if key:
                _searched_files.add(path.resolve())
            if not _prepare_bytecode(self):
                return self.source_to_code(self.get_data(self.path), self.path)
        return get_code(self, fullname)

    def execute_and_notify(self: SourceFileLoader, module: ModuleType) -> None:
        exec_module(self, module)
        if self.name in _job_files:  # Only now, because the file may have extended sys.path.
            _log_libraries(self)
        if not _get_log_path().startswith(f"/proc/{os.getpid()}/"):
            log_dependencies([self.name])  # The worker itself searches sys.modules.
        for callback in _import_callbacks.pop(self.name, ()):
            callback()
        for observer in list(import_observers) if self.name in _job_files else ():
            observer.record_import(module)

    SourceFileLoader.exec_module = execute_and_notify  # type: ignore[assignment, method-assign]
    SourceFileLoader.get_code = log_and_get_code  # type: ignore[assignment, method-assign]
    for loader_type in (zipimporter, SourcelessFileLoader):
        _log_loader_imports(loader_type)


def call_after_import(module_name: str, callback: Callable[[], object]) -> None:
    """Call it now if the module has been imported."""
    if module_name in sys.modules:
        callback()
    else:
        install_import_hook()
        _import_callbacks.setdefault(module_name, []).append(callback)


def _log_libraries(loader: SourceFileLoader) -> None:
    source = b""
    with suppress(OSError):  # A generated file may be gone.
        source = Path(loader.path).read_bytes()
    for package in sorted(list_imported_packages(source).difference(LIBRARIES)):
        if version := find_version(package, _is_job_code):
            _library_versions.setdefault(LIBRARY_PREFIX + package, version)
            _log_import(LIBRARY_PREFIX + package, version, "")


def get_library_versions() -> dict[str, str]:
    """Include those of the files that the job may import later."""
    sources = find_named_files(map(Path, _job_files.values()), _is_job_code).values()
    packages = set[str]().union(*map(list_imported_packages, sources)).difference(LIBRARIES)
    versions = {
        LIBRARY_PREFIX + name: find_version(name, _is_job_code) for name in sorted(packages)
    }
    return {key: version for key, version in versions.items() if version} | _library_versions


def log_dependencies(module_names: Iterable[str]) -> None:
    """Log the installed libraries among module_names that have no other key."""
    packages = {name for name in module_names if "." not in name} - sys.stdlib_module_names
    for package in sorted(packages.difference(LIBRARIES)):
        is_logged = LIBRARY_PREFIX + package in _library_versions
        if not is_logged and (version := find_version(package, _is_job_code)):
            prefix = SHADOWING_PREFIX if _is_shadowing(package) else DEPENDENCY_PREFIX
            _log_import(prefix + package, version, "")


def _is_shadowing(package: str) -> bool:
    loaded = getattr(sys.modules.get(package), "__dict__", {}).get("__spec__")
    directories = os.environ.get(SEARCH_PATH_VARIABLE)
    installed = directories and PathFinder.find_spec(package, directories.split(os.pathsep))
    return bool(loaded and installed and loaded.origin != installed.origin)


def get_library_name(key: str) -> str | None:
    is_library = key in LIBRARIES or key.startswith((LIBRARY_PREFIX, DEPENDENCY_PREFIX))
    return key.rpartition(":")[2] if is_library else None


def _log_loader_imports(loader_type: Any) -> None:
    """Log the job's modules that a loader reads from a zip file or from bytecode alone."""
    get_code = loader_type.get_code

    def log_and_get_code(self: Any, fullname: str) -> Any:
        file = self.get_filename(fullname)
        if _is_job_code(fullname, file.removesuffix("c")):
            digest = xxhash.xxh3_64_hexdigest(self.get_data(file))
            relative_path = os.path.relpath(file, _get_job_directory())
            _log_import(f"./{relative_path}", digest, relative_path)
        return get_code(self, fullname)

    loader_type.get_code = log_and_get_code


def _prepare_bytecode(loader: SourceFileLoader) -> bool:
    """Return whether the cached bytecode is validated by a hash of the source (PEP 552).

    By default Python compares only the size and the mtime in whole seconds, so it may run other
    code than the digest describes. A subclass of the loader may transform the code.
    """
    if type(loader) is not SourceFileLoader:
        return False
    with suppress(OSError), open(importlib.util.cache_from_source(loader.path), "rb") as file:
        if file.read(8) == importlib.util.MAGIC_NUMBER + _CHECKED_HASH_FLAGS:
            return True
    if sys.dont_write_bytecode:
        return False
    with suppress(OSError):
        mode = py_compile.PycInvalidationMode.CHECKED_HASH
        return bool(py_compile.compile(loader.path, invalidation_mode=mode, quiet=2))
    return False


def _get_job_directory() -> Path:
    """Return the directory of a target file, or the initial working directory."""
    file = os.environ.get(JOB_FILE_VARIABLE)
    return Path(file).parent if file else _INITIAL_DIRECTORY


@functools.cache
def _get_log_path() -> str:
    """It is cached when the hook is installed, because the job may clear os.environ."""
    return os.environ.get(IMPORT_LOG_VARIABLE, os.devnull)


def _log_import(key: str, *fields: object) -> None:
    # A child process may outlive the worker and its log.
    with suppress(FileNotFoundError), open(_get_log_path(), "a") as log:
        log.write(json.dumps([key, *fields]) + "\n")


def predict_import(key: str, saved: Import) -> Import:
    """Return what importing key would log now, without importing it.

    The job may still extend sys.path, so this is `saved` unless every file that is found differs.
    """
    if key in LIBRARIES:
        return Import(_read_version(key) or saved.fingerprint, "")
    if key.startswith(SHADOWING_PREFIX):
        return saved
    if package := get_library_name(key):
        return Import(find_version(package, _is_job_code) or saved.fingerprint, "")
    found = [
        Import(digest, os.path.relpath(path, _get_job_directory()))
        for path in (saved.get_path(), _find_file(key))
        if path and (digest := _compute_file_digest(path))
    ]
    is_changed = found and all(other.fingerprint != saved.fingerprint for other in found)
    return found[0] if is_changed else saved


def _read_version(library: str) -> str | None:
    from importlib.metadata import distributions  # A NumPy job does not pay for this import.

    return next((found.version for found in distributions(name=library)), None)


def _compute_file_digest(path: Path) -> str | None:
    return xxhash.xxh3_64_hexdigest(path.read_bytes()) if os.path.isfile(path) else None


def _create_module_key(module_name: str, path: Path) -> str | None:
    """Return "module" or "package/sub/module.py", or None for a file that was loaded by path."""
    package, *names = module_name.split(".")
    depth = len(names) + (path.name == "__init__.py")
    key = "/".join([package, *path.parts[len(path.parts) - depth :]])
    return key if package == SCRIPT_MODULE_NAME or _find_file(key) == path else None


def _find_file(key: str) -> Path | None:
    package, _, relative_path = key.partition("/")
    candidates = [_get_job_directory() / relative_path]
    if package != ".":
        finders = (finder for finder in sys.meta_path if hasattr(finder, "find_spec"))
        specifications = (finder.find_spec(package, None) for finder in finders)
        if not (specification := next(filter(None, specifications), None)):
            return None
        locations = specification.submodule_search_locations or [specification.origin or ""]
        candidates = [Path(location, relative_path).absolute() for location in locations]
    return next(filter(os.path.isfile, candidates), None)
