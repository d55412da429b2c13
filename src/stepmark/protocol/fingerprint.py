"""Comparison of named settings that affect a job's results."""

from collections.abc import Collection, Mapping

ARITHMETIC_SETTING = "arithmetic"


def describe_differences(
    expected: Mapping[str, str],
    actual: Mapping[str, str],
    allowed_changes: Collection[str] = (),
    is_overridable: bool = True,
) -> str:
    """Return each difference by name, or an empty string if there is none."""
    return "; ".join(
        f"{name} is {actual.get(name, 'unset')}, expected {expected.get(name, 'unset')}"
        + (f" (--allow-change {name} accepts this)" if is_overridable else "")
        for name in sorted(expected.keys() | actual.keys())
        if expected.get(name) != actual.get(name) and name not in allowed_changes
    )
