"""Finds the installed libraries that the job imports, and their versions."""

import functools
import re
import sys
from collections.abc import Callable
from importlib.machinery import PathFinder
from pathlib import Path

# Parsing each file again would cost as much as compiling it. A match in a string is harmless.
_IMPORT = re.compile(
    rb"(?:^|[;:])[ \t]*(?:from[ \t]+(\w+)[\w.]*[ \t]+import\b|import[ \t]+(\w[\w., \t]*))",
    re.MULTILINE,
)
_METADATA_NAME = re.compile(r"([^-]+)-([^-]+)(?:-.*)?\.(?:dist|egg)-info")


def list_imported_packages(source: bytes) -> set[str]:
    """Return the top-level names of its absolute imports, except for the standard library's."""
    clauses = b",".join(map(b"".join, _IMPORT.findall(source))).split(b",")
    names = {re.split(rb"\W", clause.strip())[0].decode() for clause in clauses}
    return names - sys.stdlib_module_names - {"", "stepmark"}


@functools.cache
def find_version(package: str, is_job_code: Callable[[str, str], bool]) -> str | None:
    """Return None unless it is an installed library. Several may share a namespace package."""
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
