"""Refuses the releases of a framework that its adapter was not tested with."""

from collections.abc import Sequence
from importlib import metadata

from stepmark.errors import UsageError


def check_version(distribution: str, tested_versions: Sequence[str]) -> None:
    """Raise UsageError unless the installed version's "major.minor" is in `tested_versions`.

    An adapter saves a framework's private fields, and another release may have further ones.
    """
    version = metadata.version(distribution)
    if ".".join(version.split(".")[:2]) not in tested_versions:
        raise UsageError(
            f"Stepmark's adapter is untested with {distribution} {version}, and could resume it "
            f"incorrectly. It supports {', '.join(tested_versions)}: "
            f'pip install "{distribution}=={tested_versions[-1]}.*"'
        )
