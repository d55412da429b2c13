"""The job options that the control record fixes for a launch."""

from msgspec import Struct

MIN_KEEP_COUNT, MAX_KEEP_COUNT = 2, 100


class LaunchOptions(Struct, frozen=True, array_like=True):
    """The fields of JobConfig that affect lockstep, retention and the archive.

    In an agent's report, None in keep_checkpoints, milestone_steps or parity_fragments means that
    the option is omitted. The record has the value that the launch has inherited instead.
    """

    workers: int = 0
    checkpoint_steps: int | None = None
    milestone_steps: int | None = None
    replay_check: bool = True
    keep_checkpoints: int | None = None
    archive_destination: str | None = None
    archive_seconds: float = 3600.0
    archive_timeout: float = 3600.0
    continue_after: int | None = None
    accept_lost_output: bool = False
    accept_global_local_rank: bool = False
    parity_fragments: int | None = None
    stop_at_step: int | None = None
