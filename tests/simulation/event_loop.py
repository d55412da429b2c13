"""Virtual time, and the hosts and processes that run in it."""

import heapq
import itertools
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Any

from stepmark.quorum.acceptor import AcceptorState
from stepmark.quorum.manifests.files import compute_file_digest
from stepmark.quorum.record import FragmentId


@dataclass(eq=False)
class Disk:
    """What survives a power loss. A fragment holds its whole object, in place of a share."""

    state: AcceptorState
    fragments: dict[FragmentId, bytes] = field(default_factory=dict)
    corrupt: set[FragmentId] = field(default_factory=set)
    """Only a read of the data shows that these fragments are damaged."""
    corrupts_writes: bool = False
    is_failing: bool = False
    is_full: bool = False
    """The reserve for the control record remains."""
    is_hung: bool = False
    has_read_errors: bool = False
    unreadable: set[FragmentId] = field(default_factory=set)
    sync_seconds: float = 0.01
    capacity_bytes: int = 1 << 30
    is_copy: bool = False
    """It is from another copy of the job."""
    manifests: dict[bytes, bytes] = field(default_factory=dict)
    backups: list["Disk"] = field(default_factory=list)

    def create_image(self) -> "Disk":
        return Disk(
            self.state,
            dict(self.fragments),
            set(self.corrupt),
            is_copy=self.is_copy,
            manifests=dict(self.manifests),
        )

    def has_manifest(self, digest: bytes) -> bool:
        return digest in self.manifests and compute_file_digest(self.manifests[digest]) == digest

    def is_intact(self, fragment: FragmentId) -> bool:
        return fragment in self.fragments and fragment not in self.corrupt


@dataclass(eq=False)
class Host:
    name: str
    roles: tuple[str, ...]
    seed_addresses: tuple[tuple[str, int], ...]
    clock_offset: float
    clock_rate: float
    disk: Disk | None = None
    processes: dict[str, Any] = field(default_factory=dict)
    relay: Any = None
    buffers: list[tuple[bytes, bytes]] = field(default_factory=list)
    buffer_index: Any = None
    """With the buffers, it outlives an agent, but not a power loss."""
    slowness: float = 1.0
    steal_fraction: float = 0.0
    has_target: bool = True
    notice: Any = None
    """The request of a launcher that got SIGTERM."""
    runs_workers: bool = True
    """False models --agents 0, with which the agent only repairs."""
    parent: "Host | None" = None
    """This host models only the extra agent of parent, whose name and network it shares."""
    failure_domain: str | None = None
    join_addresses: tuple[tuple[str, int], ...] | None = None
    """Set if a simulated launcher runs the host's coordinator, and updates seed_addresses."""

    def get_domain(self) -> str:
        return self.failure_domain or self.name

    def find_acceptor(self) -> Any:
        """Return the live process that uses the disk, if there is one."""
        return self.processes.get("storage") or self.processes.get("witness")


class EventLoop:
    def __init__(self) -> None:
        self.now = 0.0
        self._queue: list[tuple[float, int, Process | None, Callable[..., object], tuple]] = []
        self._sequence = itertools.count()

    def schedule(
        self, delay: float, process: "Process | None", callback: Callable[..., object], *args
    ) -> None:
        """The callback is dropped if process has ended, and deferred while it is paused."""
        event = (self.now + delay, next(self._sequence), process, callback, args)
        heapq.heappush(self._queue, event)

    def run_until(self, condition: Callable[[], object], timeout: float) -> bool:
        """Return whether condition became true within timeout seconds."""
        queue, deadline = self._queue, self.now + timeout
        while not condition():
            if not queue or queue[0][0] > deadline:
                self.now = deadline
                return False
            self.now, _, process, callback, args = heapq.heappop(queue)
            if process is None or process.is_running:
                callback(*args)
            elif process.is_alive:
                process.deferred.append((callback, args))
        return True


class Process:
    def __init__(self, loop: EventLoop, host: Host) -> None:
        self.loop = loop
        self.host = host
        self.is_alive = self.is_running = True
        self.deferred: list[tuple[Callable[..., object], tuple]] = []

    def read_clock(self) -> float:
        return self.host.clock_offset + self.host.clock_rate * self.loop.now

    def call_later(self, delay: float, callback: Callable[..., object], *args) -> None:
        self.loop.schedule(delay, self, callback, *args)

    def call_periodically(self, interval: float, callback: Callable[[], object]) -> None:
        callback()
        self.loop.schedule(interval, self, self.call_periodically, interval, callback)

    def run_task(self, task: Iterator[float]) -> None:
        """Run a generator that yields the seconds to sleep."""
        if (delay := next(task, None)) is not None:
            self.loop.schedule(delay, self, self.run_task, task)

    def pause(self) -> None:
        self.is_running = False

    def resume(self) -> None:
        self.is_running = self.is_alive
        deferred, self.deferred = self.deferred, []
        for callback, args in deferred:
            self.call_later(0.0, callback, *args)

    def kill(self) -> None:
        self.is_alive = self.is_running = False
