"""Comparison of named settings that affect a job's results."""

from collections.abc import Collection, Mapping

from stepmark.arguments import describe_argument_difference

ARITHMETIC_SETTING = "arithmetic"
VERSION_3_CODE_SETTING = "version 3 code"
"""A worker reports it if format version 3 would have had another `code`."""
HASH_SEED_SETTING = "PYTHONHASHSEED"
"""A job that began before format version 4 lacks it, and accepts any value."""
MIXED_ARITHMETIC = "mixed"
"""Its value in a job whose machines may differ in it."""
LIBRARY_MISMATCH = "LibraryMismatchError"
"""The error_type of a rank whose machine has other libraries than the checkpoint's."""
LIBRARY_PREFIX = "library:"
"""Of the setting with the version of a library that a file of the job imports.

The coordinator compares it between the machines of a launch. Between launches each rank does,
because it also knows the libraries that its function has imported.
"""


def select_libraries(environment: Mapping[str, str]) -> dict[str, str]:
    return {name: value for name, value in environment.items() if name.startswith(LIBRARY_PREFIX)}


def omit_libraries(environment: Mapping[str, str]) -> dict[str, str]:
    return {k: value for k, value in environment.items() if not k.startswith(LIBRARY_PREFIX)}


def describe_library_differences(expected: Mapping[str, str], actual: Mapping[str, str]) -> str:
    """Return the libraries of expected of which actual has another version, or none."""
    differences = "; ".join(
        _describe_difference(name.removeprefix(LIBRARY_PREFIX), value, actual.get(name, "missing"))
        for name, value in sorted(select_libraries(expected).items())
        if actual.get(name) != value
    )
    return differences and f"{differences} (install the same version on every machine)"


def select_code_fingerprint(
    environment: Mapping[str, str], expected: Mapping[str, str]
) -> Mapping[str, str]:
    """Return a worker's environment with one `code`: that of version 3, if it is the expected one.

    A stored job keeps that value, because its snapshots have it too.
    """
    if VERSION_3_CODE_SETTING not in environment:
        return environment
    selected = dict(environment)
    if selected.pop(VERSION_3_CODE_SETTING) == expected.get("code"):
        selected["code"] = expected["code"]
    return selected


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
    if name == "args":
        return describe_argument_difference(expected, actual)
    return f"{name} is {actual}, expected {expected}"
