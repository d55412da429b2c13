"""Comparison of named settings that affect a job's results."""

import re
from collections.abc import Collection, Mapping
from itertools import zip_longest

ARITHMETIC_SETTING = "arithmetic"
_JSON_STRING = re.compile(r'"((?:[^"\\]|\\.)*)"')
_OPTION_NAME = re.compile(r"--[a-z][a-z_.-]*(?==|$)")


def describe_differences(
    expected: Mapping[str, str],
    actual: Mapping[str, str],
    allowed_changes: Collection[str] = (),
    is_overridable: bool = True,
) -> str:
    """Return each difference by name, or an empty string if there is none."""
    return "; ".join(
        _describe_difference(name, expected.get(name, "unset"), actual.get(name, "unset"))
        + (f" (--allow-change {name} accepts this)" if is_overridable else "")
        for name in sorted(expected.keys() | actual.keys())
        if expected.get(name) != actual.get(name) and name not in allowed_changes
    )


def _describe_difference(name: str, expected: str, actual: str) -> str:
    if name != "args":
        return f"{name} is {actual}, expected {expected}"
    # Arguments may hold secrets, so only option names are shown. A long JSON list is truncated.
    pairs = zip_longest(_JSON_STRING.findall(expected), _JSON_STRING.findall(actual))
    previous = ""
    for position, (old, new) in enumerate(pairs, 1):
        if old != new:
            matches = (_OPTION_NAME.match(text or "") for text in (new, old, previous))
            option = next((f" ({match[0]})" for match in matches if match), "")
            return f"args differ at argument {position}{option}"
        previous = new
    return "args differ"
