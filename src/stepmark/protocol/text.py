"""Text for status and error messages."""

import re
from collections.abc import Iterable, Mapping
from functools import lru_cache

MAX_LISTED_NAMES = 8
OTHER_ARCHIVE_ADVICE = "to archive this job, run it again with another --archive"


@lru_cache(1 << 16)
def get_natural_order(name: str) -> tuple[str | int, ...]:
    """A sort key that puts "node2" before "node10"."""
    pairs = re.findall(r"(\D*)(\d*)", name)
    return tuple(item for text, digits in pairs for item in (text, int(digits or 0)))


def join_names(names: Iterable[object]) -> str:
    ordered = sorted(map(str, names), key=get_natural_order)
    text = ", ".join(ordered[:MAX_LISTED_NAMES]) or "none"
    excess = len(ordered) - MAX_LISTED_NAMES
    return f"{text} and {excess} more" if excess > 0 else text


def format_count(count: int, singular_noun: str) -> str:
    return f"{count} {singular_noun}{'' if count == 1 else 's'}"


def describe_disk_errors(errors_by_node: Mapping[str, str]) -> str:
    return f"{join_names(errors_by_node)} {min(errors_by_node.values())}"
