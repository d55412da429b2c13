"""The version of the record order. A job keeps the one it started with, for all of its loaders."""

import os
from collections.abc import Mapping

from stepmark.data.versions import read_version
from stepmark.errors import MismatchError
from stepmark.input_versions import LATEST_SAMPLER_VERSION

SAMPLER_VERSION_VARIABLE = "STEPMARK_SAMPLER_VERSION"
"""An environment variable, so that a worker's child processes inherit the version."""

used_versions: set[int] = set()
"""The versions with which this process has opened a dataset whose order depends on them."""


def get_sampler_version() -> int:
    return read_version(SAMPLER_VERSION_VARIABLE, "sampler_version", LATEST_SAMPLER_VERSION)


def select_sampler_version(saved_fingerprint: Mapping[str, str] | None) -> None:
    """Call it before the job's function, with the checkpoint's input fingerprint or None."""
    version = str(LATEST_SAMPLER_VERSION)
    if saved_fingerprint is not None:
        version = saved_fingerprint.get("sampler_version", "1")
    os.environ[SAMPLER_VERSION_VARIABLE] = version
    if used_versions - {get_sampler_version()}:
        raise MismatchError(
            f"this job has sampler_version {version}, but its module-level code has read a "
            f"dataset in another order; set {SAMPLER_VERSION_VARIABLE}={version} in the "
            "environment of every machine"
        )
