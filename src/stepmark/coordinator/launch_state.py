"""What a coordinator knows of its launch, across generations and terms, beyond the record."""

from typing import NamedTuple

from msgspec.structs import replace

from stepmark.protocol.archive import ArchiveOwner
from stepmark.protocol.config import JobConfig
from stepmark.protocol.launch import LaunchRequirements, apply_options
from stepmark.quorum.record import ControlRecord

RECORDED_TARGET = "recorded:launch"
"""Only workers load the target, so a coordinator without one can lead a launch in progress."""


class MilestoneRetry(NamedTuple):
    """The generation that repeats a milestone continues the backoff of the aborted attempts."""

    abort_count: int = 0
    last_error: str = ""


class LaunchState:
    def __init__(self, command_config: JobConfig) -> None:
        self.config = command_config
        """With the launch's options, once it has fixed them. It is constant in a generation."""
        self._command_config = command_config
        self._archive_owner: ArchiveOwner | None = None
        self._has_led_first_generation = False
        self._milestone_retry = MilestoneRetry()

    def choose_config(self, requirements: LaunchRequirements | None) -> JobConfig:
        """Return the configuration that a generation needs under requirements."""
        config = self._command_config
        if requirements is None:
            return config
        config = replace(config, target=config.target or RECORDED_TARGET)
        return apply_options(config, requirements.options)

    def start_generation(self, config: JobConfig) -> None:
        self.config = config

    def set_archive_owner(self, owner: ArchiveOwner | None) -> None:
        """owner is that of the command's --archive when this process started."""
        self._archive_owner = owner

    def take_archive_owner(self, record: ControlRecord) -> ArchiveOwner | None:
        """Return the owner once, and only if this coordinator has started the launch."""
        self._has_led_first_generation |= (
            record.launch.first_generation == record.version.generation
        )
        if self.config.archive_destination != self._command_config.archive_destination:
            self._archive_owner = None
        if not self._has_led_first_generation:
            return None
        owner, self._archive_owner = self._archive_owner, None
        return owner

    def set_milestone_retry(self, retry: MilestoneRetry) -> None:
        self._milestone_retry = retry

    def take_milestone_retry(self) -> MilestoneRetry:
        retry, self._milestone_retry = self._milestone_retry, MilestoneRetry()
        return retry
