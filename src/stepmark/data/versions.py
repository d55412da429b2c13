"""Reads a version of the input from the environment, where child processes inherit it."""

import os

from stepmark.errors import MismatchError


def read_version(variable: str, key: str, latest_version: int) -> int:
    """Return the version in an environment variable. key is its name in the input fingerprint."""
    version = os.environ.get(variable, str(latest_version))
    if version not in map(str, range(1, latest_version + 1)):
        raise MismatchError(
            f"the checkpoint or {variable} has {key} {version!r}; this release supports 1 to "
            f"{latest_version}"
        )
    return int(version)
