"""What a launch requires of each agent that runs a rank."""

from collections.abc import Mapping

from msgspec import Struct
from msgspec.structs import asdict, replace

from stepmark.protocol.config import JobConfig
from stepmark.protocol.fingerprint import (
    ARITHMETIC_SETTING,
    HASH_SEED_SETTING,
    MIXED_ARITHMETIC,
    describe_differences,
    describe_library_differences,
    omit_libraries,
    select_code_fingerprint,
)
from stepmark.quorum.launch_options import LaunchOptions

_COMPARED_OPTIONS = {
    "workers": "--workers",
    "checkpoint_steps": "--checkpoint-steps",
    "milestone_steps": "--milestone-steps",
    "replay_check": "--replay-check",
    "keep_checkpoints": "--keep-checkpoints",
    "archive_destination": "--archive",
    "archive_seconds": "--archive-seconds",
    "archive_timeout": "--archive-timeout",
    "parity_fragments": "--parity-fragments",
    "stop_at_step": "--stop-at-step",
}


class LaunchRequirements(Struct, frozen=True, array_like=True):
    options: LaunchOptions
    environment: dict[str, str]

    def describe_option_differences(self, options: LaunchOptions) -> str:
        if options == self.options:
            return ""
        actual, expected = asdict(inherit_options(options, self.options)), asdict(self.options)
        return "; ".join(
            f"{flag} is {_format_value(actual[name])}, expected {_format_value(expected[name])}"
            for name, flag in _COMPARED_OPTIONS.items()
            if actual[name] != expected[name]
        )

    def describe_environment_differences(self, environment: Mapping[str, str]) -> str:
        environment = select_code_fingerprint(environment, self.environment)
        if environment == self.environment:
            return ""
        is_mixed = self.environment.get(ARITHMETIC_SETTING) == MIXED_ARITHMETIC
        ignored = [ARITHMETIC_SETTING] * is_mixed + [*{HASH_SEED_SETTING} - self.environment.keys()]
        return describe_differences(
            omit_libraries(self.environment), omit_libraries(environment), ignored
        ) or describe_library_differences(self.environment, environment)


def extract_options(config: JobConfig) -> LaunchOptions:
    return LaunchOptions(*(getattr(config, name) for name in LaunchOptions.__struct_fields__))


def inherit_options(options: LaunchOptions, base: LaunchOptions) -> LaunchOptions:
    """Take from base the omitted options that decide what is retained, and how safely."""
    milestone_steps, parity_count = options.milestone_steps, options.parity_fragments
    return replace(
        options,
        keep_checkpoints=options.keep_checkpoints or base.keep_checkpoints,
        milestone_steps=(base.milestone_steps or 0) if milestone_steps is None else milestone_steps,
        parity_fragments=base.parity_fragments if parity_count is None else parity_count or None,
    )


def apply_options(config: JobConfig, options: LaunchOptions) -> JobConfig:
    """Return config with the launch's options, and an equal one if they have the same effect.

    keep_checkpoints and parity_fragments are read from the record, so those fields stay.
    """
    has_milestones = options.milestone_steps or config.milestone_steps
    unchanged = {
        "keep_checkpoints": config.keep_checkpoints,
        "parity_fragments": config.parity_fragments,
        "milestone_steps": options.milestone_steps if has_milestones else config.milestone_steps,
    }
    return replace(config, **asdict(options) | unchanged)


def _format_value(value: object) -> str:
    if isinstance(value, bool):
        return "on" if value else "off"
    return str(value or "unset")
