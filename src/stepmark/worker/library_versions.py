"""Finds the installed libraries that the job imports, and their versions."""

import functools
import itertools
import os
import re
import sys
from collections.abc import Callable, Iterable, Iterator
from importlib.machinery import PathFinder
from pathlib import Path

# Parsing each file again would cost as much as compiling it. A match in a string is harmless.
_IMPORT = re.compile(
    rb"(?:^|[;:])[ \t]*(?:from[ \t]+(\w+)[\w.]*[ \t]+import\b|import[ \t]+(\w[\w., \t]*))",
    re.MULTILINE,
)
_MODULE_IMPORT = re.compile(
    r"(?:^|[;:])[ \t]*(?:from[ \t]+([\w.]+)[ \t]+)?import[ \t]+(\([^)]*\)|[\w., \t*]+)",
    re.MULTILINE,
)
_METADATA_NAME = re.compile(r"([^-]+)-([^-]+)(?:-.*)?\.(?:dist|egg)-info")


def list_imported_packages(source: bytes) -> set[str]:
    """Return the top-level names of its absolute imports, except for the standard library's."""
    clauses = b",".join(map(b"".join, _IMPORT.findall(source))).split(b",")
    names = {re.split(rb"\W", clause.strip())[0].decode() for clause in clauses}
    return names - sys.stdlib_module_names - {"", "stepmark"}


def find_named_files(
    files: Iterable[Path], is_job_code: Callable[[str, str], bool]
) -> dict[Path, bytes]:
    """Return the sources of the job's other files that `files` name in imports, recursively."""
    pending, sources = list(files), {}
    known = set(pending)
    initial_count = len(pending)
    for index, file in enumerate(pending):
        try:
            source = file.read_bytes()
        except OSError:
            continue
        if index >= initial_count:
            sources[file] = source
        for parent, clauses in _MODULE_IMPORT.findall(source.decode(errors="replace")):
            for name in re.findall(r"(?:^\(?|,)\s*([\w.*]+)", clauses):
                found = set(_find_files(file, parent, name, is_job_code)) - known
                known |= found
                pending += found
    return sources


def _find_files(
    importer: Path, parent: str, name: str, is_job_code: Callable[[str, str], bool]
) -> Iterator[Path]:
    """Yield the files that `from parent import name` runs, or `import name` without `parent`."""
    parts = [*filter(None, parent.split(".")), *name.split(".")]
    if level := len(parent) - len(parent.lstrip(".")):
        directories = list(importer.parents[level - 1 : level])
    elif parts[0] in sys.stdlib_module_names or not (spec := PathFinder.find_spec(parts[0])):
        return
    else:
        locations = spec.submodule_search_locations or [spec.origin or ""]
        directories = [Path(location).absolute().parent for location in locations]
    for directory, count in itertools.product(directories, range(1, len(parts) + 1)):
        base = directory.joinpath(*parts[:count])
        for path in (base / "__init__.py", Path(f"{base}.py")):
            if os.path.isfile(path) and is_job_code("" if level else parts[0], str(path)):
                yield path


def find_version(package: str, is_job_code: Callable[[str, str], bool]) -> str | None:
    """Return None unless it is an installed library. Several may share a namespace package."""
    return _search_version(package, is_job_code, tuple(sys.path))


@functools.cache
def _search_version(
    package: str, is_job_code: Callable[[str, str], bool], _search_path: tuple[str, ...]
) -> str | None:
    """`_search_path` is a key of the cache, because the job may extend it after a prediction."""
    specification = getattr(sys.modules.get(package), "__dict__", {}).get("__spec__")
    specification = specification or PathFinder.find_spec(package)
    if specification is None or is_job_code(package, specification.origin or ""):
        return None
    locations = specification.submodule_search_locations or [specification.origin or ""]
    paths = {
        path: match
        for location in locations
        for path in Path(location).parent.glob("*-info")
        if (match := _METADATA_NAME.fullmatch(path.name))
    }
    versions = [match[2] for match in paths.values() if match[1].lower() == package.lower()]
    versions = versions or [
        match[2] for path, match in paths.items() if package.encode() in _list_packages(path)
    ]
    return " and ".join(sorted(versions)) or None


@functools.cache
def _list_packages(metadata_directory: Path) -> frozenset[bytes]:
    """Return the top-level names of the files that a distribution has installed."""
    path = metadata_directory / "RECORD"
    return frozenset(
        re.findall(rb"\n(\w+)[/.]", b"\n" + path.read_bytes()) if path.is_file() else ()
    )
