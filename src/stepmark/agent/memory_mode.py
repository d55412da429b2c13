"""Decides whether an agent keeps all its snapshot buffers in memory, or only one."""

from stepmark.agent.memory_usage import RESERVED_BYTES, Headroom

MINIMUM_PART_BYTES = 8 << 20
"""The buffers of a smaller part are not what makes a machine short of memory."""
RETURN_MARGIN = 1.25
"""The buffers return to memory only with this much more room than they need."""


class MemoryMode:
    """With is_bounded, only one buffer is in memory."""

    def __init__(self, agent_count: int, is_bounded: bool, is_forced: bool) -> None:
        """agent_count is the number of ranks that the launcher runs on this machine."""
        self.is_bounded = is_bounded or is_forced
        self.is_requested = False
        """By the leader, which needs the memory for another rank."""
        self._agent_count = agent_count
        self._is_forced = is_forced
        self._approved_size = 0

    def update_mode(self, headroom: Headroom, has_rank: bool) -> None:
        """The ranks of a machine learn their sizes together, and would all count the same room."""
        size = headroom.part_size
        self.is_bounded |= self.is_requested
        if self._is_forced or self.is_requested or not size:
            return
        is_new_size = has_rank and size > RETURN_MARGIN * self._approved_size
        growth_bytes: float = headroom.growth_bytes
        growth_bytes *= self._agent_count if is_new_size or self.is_bounded else 1
        required_bytes = (growth_bytes + RESERVED_BYTES) * (RETURN_MARGIN if self.is_bounded else 1)
        self.is_bounded = size >= MINIMUM_PART_BYTES and headroom.available_bytes < required_bytes
        if is_new_size or not has_rank:
            self._approved_size = size
