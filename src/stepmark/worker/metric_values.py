"""Checks the argument of Worker.log."""

from collections.abc import Mapping
from typing import Any

from stepmark.errors import UsageError

RESERVED_NAMES = ("step", "rank", "unix_time")
"""The other columns of `stepmark metrics`."""


def convert_metrics(values: Mapping[str, Any]) -> dict[str, int | float]:
    if not isinstance(values, Mapping):
        raise UsageError(f"log takes a dict of names and numbers, got {type(values).__name__}")
    return {_check_name(name): _convert_number(name, value) for name, value in values.items()}


def _check_name(name: object) -> str:
    if not (isinstance(name, str) and name and name.isprintable()):
        raise UsageError(f"a metric's name must be a printable, non-empty string, got {name!r}")
    if name in RESERVED_NAMES:
        raise UsageError(f"every logged value has a {name!r} already; omit or rename that metric")
    return str.__str__(name)


def _convert_number(name: str, value: Any) -> int | float:
    number = value
    if hasattr(value, "item"):
        if any(length != 1 for length in getattr(value, "shape", ())):
            raise UsageError(f"metric {name!r} must be one number, got shape {tuple(value.shape)}")
        number = value.item()
    if isinstance(number, int) and -(2**63) <= number < 2**63:
        return int(number)
    try:
        if hasattr(number, "__float__"):
            return float(number)
    except (TypeError, OverflowError):
        pass
    raise UsageError(f"metric {name!r} must be a real number, got {type(number).__name__}")
