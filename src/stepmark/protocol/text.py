"""Text for status and error messages."""

import re
from collections.abc import Iterable, Mapping

MAX_LISTED_NAMES = 8


def get_natural_order(name: str) -> list[tuple[str, int]]:
    """A sort key that puts "node2" before "node10"."""
    return [(text, int(digits or 0)) for text, digits in re.findall(r"(\D*)(\d*)", name)]


def join_names(names: Iterable[object]) -> str:
    ordered = sorted(map(str, names), key=get_natural_order)
    text = ", ".join(ordered[:MAX_LISTED_NAMES]) or "none"
    excess = len(ordered) - MAX_LISTED_NAMES
    return f"{text} and {excess} more" if excess > 0 else text


def describe_disk_errors(errors_by_node: Mapping[str, str]) -> str:
    return f"{join_names(errors_by_node)} cannot write: {min(errors_by_node.values())}"
