"""A machine's shortage of memory, its snapshot files, and random faults of both."""

import random
from collections.abc import Iterator
from weakref import WeakKeyDictionary

from stepmark.agent.actions import StartRelease, StartSave
from tests.simulation.violations import require

EMPTY = (b"", b"")
TIMEOUT_SECONDS = 0.5
_FILES = WeakKeyDictionary()


class SnapshotFiles:
    """Like the buffers, it outlives an agent."""

    def __init__(self) -> None:
        self.contents = [EMPTY, EMPTY]
        self.is_memory_short = self.has_been_short = False
        self.is_full = self.is_hung = False
        self.save_seconds = 0.02
        self._is_requested = False
        self._lost_indexes: list[int] = []

    def update_machine(self, agent) -> None:
        buffers, directive = agent.machine.buffers, agent.machine.directive
        self._is_requested &= not directive.has_group
        self._is_requested |= directive.bounds_memory
        buffers.is_bounded = self.is_memory_short or agent.cluster.config.snapshot_buffers == 1
        buffers.is_bounded |= self._is_requested
        self.has_been_short |= buffers.is_bounded
        buffers.allocated_indexes = {i for i, data in enumerate(agent.buffers) if data != EMPTY}
        if self.is_full:
            self.contents, self._lost_indexes = [EMPTY, EMPTY], [0, 1]
        while self._lost_indexes:
            buffers.copies.drop_copy(self._lost_indexes.pop())

    def corrupt_contents(self) -> None:
        self.contents = [(part[:-1] + b"?", output) for part, output in self.contents]

    def evict_buffer(self, agent, action: StartSave | StartRelease) -> Iterator[float]:
        index = action.buffer_index
        if isinstance(action, StartRelease):
            yield 0.002
            worker, restored = agent.worker, agent.machine.buffers.restored
            is_starting = worker.read_progress().activity in ("idle", "starting")
            is_unread = is_starting and restored and restored.buffer_index == index
            require(not is_unread, "buffer", "a buffer was released before its restore")
            agent.buffers[index] = EMPTY
            agent.cluster.log_event(agent.info.name, "buffer_released")
            return True
        self.contents[action.disk_index] = (b"partly saved", b"")
        for _ in range(10):
            yield (TIMEOUT_SECONDS if self.is_hung else self.save_seconds) / 10
            if "eviction" in agent.transfers.cancelled or self.is_full:
                return False
        if not self.is_hung:
            self.contents[action.disk_index] = agent.buffers[index]
            agent.cluster.log_event(agent.info.name, "buffer_saved")
        return not self.is_hung

    def load_buffer(self, agent, action, is_intact) -> Iterator[float]:
        agent.buffers[action.buffer_index] = (b"partly loaded", b"")
        yield TIMEOUT_SECONDS if self.is_hung else self.save_seconds
        if not self.is_hung:
            agent.buffers[action.buffer_index] = self.contents[action.disk_index]
        if not is_intact():
            self._lost_indexes.append(action.disk_index)
        name = "buffer_loaded" if is_intact() else "buffer_load_failed"
        agent.cluster.log_event(agent.info.name, name)
        return is_intact()


def get_snapshot_files(host) -> SnapshotFiles:
    return _FILES.setdefault(host, SnapshotFiles())


def add_memory_faults(cluster, rng: random.Random, seconds: float) -> None:
    """Most machines start short of memory. Modes change, and disks fill up, hang and corrupt."""
    all_files = [get_snapshot_files(host) for host in cluster.list_hosts("agent")]
    for files in all_files:
        files.is_memory_short = rng.random() < 0.7
        files.save_seconds = rng.choice((0.005, 0.05, 0.3))
    for _ in range(rng.randint(2, 12)):
        files, start_time = rng.choice(all_files), rng.uniform(0, seconds)
        name = rng.choice(("is_memory_short", "is_memory_short", "is_full", "is_hung", None))
        if name is None:
            cluster.loop.schedule(start_time, None, files.corrupt_contents)
            continue
        value = getattr(files, name)
        cluster.loop.schedule(start_time, None, setattr, files, name, not value)
        cluster.loop.schedule(start_time + rng.uniform(0, 4), None, setattr, files, name, value)
