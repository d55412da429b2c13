"""The version of the rules that turn a job's input into batches. A job keeps its first one.

A fix that changes a file list, fingerprint, record, order or random stream, or that refuses input
which was accepted, applies only to jobs of a new version. docs/internals/input-rules.md lists them.
"""

import functools
import logging
import os
from collections.abc import Mapping

from stepmark.data.versions import read_version
from stepmark.errors import MismatchError
from stepmark.input_versions import LATEST_RULES_VERSION

RULES_VERSION_VARIABLE = "STEPMARK_RULES_VERSION"
"""An environment variable, so that a worker's child processes inherit the version."""

applied_rules: dict[tuple[int, bool], str] = {}
"""By the argument and result of apply_rule, a defect for which this process has called it."""

logger = logging.getLogger(__name__)


def get_rules_version() -> int:
    return read_version(RULES_VERSION_VARIABLE, "rules_version", LATEST_RULES_VERSION)


def apply_rule(first_version: int, defect: str) -> bool:
    """Return whether the job has the rule of `first_version`. If not, log `defect` once.

    Call it only for input on which the rule has an effect. `defect` describes that input.
    """
    is_applied = get_rules_version() >= first_version
    applied_rules[first_version, is_applied] = defect
    if not is_applied:
        _report_defect(defect)
    return is_applied


@functools.cache
def _report_defect(defect: str) -> None:
    logger.warning(
        "this job keeps the input rules of the release that began it, under which %s. A new job "
        "does not have this defect.",
        defect,
    )


def select_rules_version(saved_fingerprint: Mapping[str, str] | None) -> None:
    """Call it before the job's function, with the checkpoint's input fingerprint or None."""
    version = str(LATEST_RULES_VERSION)
    if saved_fingerprint is not None:
        version = saved_fingerprint.get("rules_version", "1")
    os.environ[RULES_VERSION_VARIABLE] = version
    selected_version = get_rules_version()
    for (first_version, is_applied), defect in applied_rules.items():
        if is_applied != (selected_version >= first_version):
            raise MismatchError(
                f"this job has rules_version {version}, but its module-level code has read a "
                f"dataset by other rules. In version {first_version - 1}, {defect}. Set "
                f"{RULES_VERSION_VARIABLE}={version} in the environment of every machine."
            )


def describe_rules_version() -> dict[str, str]:
    """Return the entry of the input fingerprint. Releases up to 0.3.0 stored none."""
    version = get_rules_version()
    return {"rules_version": str(version)} if version > 1 else {}
