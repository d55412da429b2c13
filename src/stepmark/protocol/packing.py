"""Extra agents, which a launcher starts when the job has no spare. See journal/packed-ranks.md."""

from msgspec import Struct

PARITY_FRACTION = 0.25
"""Of a part's size: the memory that a download may use for parity, when memory is short."""
_NAME_INFIX = "/extra-agent-"
_REPAIR_SUFFIX = "/repair"


class MemoryReport(Struct, frozen=True, array_like=True):
    used_bytes: int
    """A lower bound of what the agent, its workers, their children and its buffers use now."""
    available_bytes: dict[int, int]
    """By pool: the host's memory, and each cgroup with a limit. Machines may share a pool."""
    may_pack: bool = True
    """False with --no-pack-ranks."""
    rank: int | None = None
    """The rank to which peak_bytes applies. None until its worker has completed a step."""
    peak_bytes: int = 0
    """The projected peak of the agent, its workers and its buffers."""
    has_part_size: bool = True
    """Otherwise peak_bytes assumes that a snapshot is as large as the worker's memory."""
    buffer_count: int = 1
    """Of the snapshot buffers in peak_bytes. With bounded memory, the agent keeps only one."""
    releasable_bytes: int = 0
    """Of used_bytes, those of all buffers but the largest."""


def format_extra_agent_name(machine: str, index: int) -> str:
    return f"{machine}{_NAME_INFIX}{index}"


def format_repair_agent_name(machine: str) -> str:
    return f"{machine}{_REPAIR_SUFFIX}"


def is_repair_agent(name: str) -> bool:
    """Whether the agent runs no worker, although its launcher may have a target."""
    return name.endswith(_REPAIR_SUFFIX)


def is_extra_agent(name: str) -> bool:
    return _NAME_INFIX in name
