"""Validation of users' arguments."""

from collections.abc import Collection
from numbers import Integral

from stepmark.errors import UsageError


def check_integer(name: str, value: object, minimum: int, maximum: int = 2**63 - 1) -> int:
    """Return `value` as an int, or raise UsageError if it is not an integer in the range."""
    if isinstance(value, bool) or not isinstance(value, Integral):
        raise UsageError(f"{name} must be an integer, got {value!r}")
    integer = int(value)
    if integer < minimum:
        raise UsageError(f"{name} must be at least {minimum}, got {integer}")
    if integer > maximum:
        raise UsageError(f"{name} must be at most {maximum}, got {integer}")
    return integer


def check_strings(name: str, value: object) -> None:
    if isinstance(value, str) or not isinstance(value, Collection) or {*map(type, value)} - {str}:
        raise UsageError(f"{name} must be a list of strings, got {value!r}")
