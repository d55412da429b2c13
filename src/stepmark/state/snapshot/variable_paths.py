"""The paths of variables in a snapshot of format version 2, such as `train().self.history[0]`."""

import ast
import re
from collections.abc import Iterable
from typing import Any, NamedTuple

from stepmark.state.codec.containers import CONTAINERS
from stepmark.state.snapshot.format import Change

SEGMENT = re.compile(
    r"""\.\w+|\.<cache>|\[(?:-?\d+|<key \d+>|'(?:[^'\\]|\\.)*'|"(?:[^"\\]|\\.)*")\]|"""
    r"<member>\d+|.+",
    re.DOTALL,
)
BINDING_SUFFIX = "<binding>"
NOT_FOUND = object()


class Location(NamedTuple):
    """A path such as `train().self.history[0]`, split after the name of a state key."""

    prefix: str
    key: str
    segments: list[str]


def get_changed_path(change: Change) -> str:
    """Return the path of the changed variable. An iterator of a `for` statement has its type."""
    if change.path.startswith("<loop") and change.action in ("advance", "refuse"):
        return str(change.key or change.value).partition("[")[0]
    if change.action in ("advance", "refuse") or not str(change.key).isidentifier():
        return change.path
    path = change.path.removesuffix(BINDING_SUFFIX)
    return f"{path}.{change.key}" if path == change.path else path


def get_variable_name(path: str) -> str:
    """Return `history` for `train().history[0]`, and `self.best` for `fit().self.best`."""
    if path.startswith("state/"):
        return path
    locations = list_locations(path.removesuffix(".bit_generator"))
    return ".".join(location.key for location in locations[:2]) or path


def list_locations(path: str) -> list[Location]:
    scope, dot, rest = path.partition(".")
    segments = SEGMENT.findall(dot + rest)
    return [
        Location(scope + "".join(segments[: index + 1]), segment[1:], segments[index + 1 :])
        for index, segment in enumerate(segments)
        if segment[0] == "." and not scope.startswith("state/")
    ]


def follow_segments(value: Any, segments: list[str]) -> Any:
    for segment in segments:
        if segment == ".<cache>" and type(value) is dict:  # It replaces a functools.cache.
            continue
        if segment[0] == ".":
            value = getattr(value, segment[1:], NOT_FOUND)
        elif type(value) is memoryview:
            value = value.obj
        elif segment == "['<factory>']":
            value = getattr(value, "default_factory", NOT_FOUND)
        elif segment[0] != "[" or type(value) not in CONTAINERS:
            return NOT_FOUND
        else:
            items = value if isinstance(value, dict) else dict(enumerate(value))
            if segment.startswith("[<key "):
                value = dict(enumerate(items.values())).get(int(segment[6:-2]), NOT_FOUND)
            else:
                value = items.get(ast.literal_eval(segment[1:-1]), NOT_FOUND)
    return value


def list_variable_names(paths: Iterable[str]) -> list[str]:
    names = set(map(get_variable_name, paths))
    return sorted(name for name in names if name.rpartition(".")[0] not in names)
