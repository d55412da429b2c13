"""What lets a process run the job's set-up before its assignment. See journal/prestart.md."""

from collections.abc import Mapping

from msgspec import Struct

NOTABLE_SETUP_SECONDS = 2.0
"""From this duration on, the status and the report suggest --prestart."""
_VERSION_KEYS = ("rules_version", "sampler_version")


class JobOutlook(Struct, frozen=True, array_like=True):
    """What the leader expects of the next generation. Every agent gets it."""

    input_versions: dict[str, str] | None = None
    """The result of select_input_versions."""
    setup_seconds: int = 0
    """The longest set-up that an agent has measured."""


class Forecast(Struct, frozen=True, array_like=True):
    """All that an early process can know of its assignment."""

    rank: int | None
    """None in a spare, or where memory is short. The process then waits when it reads the rank."""
    world_size: int
    input_versions: dict[str, str] | None


class PrestartReport(Struct, frozen=True, array_like=True):
    setup_seconds: float = 0.0
    """The longest time from the call of the job's function to its first need of a generation."""
    is_enabled: bool = False
    is_ready: bool = False
    """An early process has run as far as it can."""
    error: str = ""
    """Why the agent has no early process in this generation."""


class SetupComplete(Struct, frozen=True, tag=True):
    """The job's function needs its generation. An early process now waits for an assignment."""

    seconds: float
    rankless_bytes: int = 0
    """What the function had allocated when it first read worker.rank, or else by now."""


class SetupRejected(Struct, frozen=True, tag=True):
    """The early process must be replaced. It has taken no part in any generation."""

    reason: str


def select_input_versions(fingerprint: Mapping[str, str] | None) -> dict[str, str] | None:
    """fingerprint is that of the checkpoint's input, or None without a checkpoint."""
    if fingerprint is None:
        return None
    return {key: fingerprint[key] for key in _VERSION_KEYS if key in fingerprint}
