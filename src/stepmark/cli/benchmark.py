"""The commands that run the synthetic job."""

from collections.abc import Callable

COMMANDS: dict[str, Callable[..., None]] = {}
