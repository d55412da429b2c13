"""The bandwidth of the hosts' links, which concurrent transfers share."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass

from stepmark.quorum.record import ObjectKey
from tests.simulation.event_loop import EventLoop, Host

TICK_SECONDS = 0.2
PART_BYTES = 10**9
OUTPUT_SCALE = 20_000
"""The bytes on a link for each byte of simulated output."""
Flow = tuple[Host, Host, float]
"""The sender, the receiver and the byte count."""


def get_transfer_bytes(key: ObjectKey, size: int) -> int:
    """Return the size on a link of an object that has size bytes in the simulation."""
    if key.kind == "output":
        return size * OUTPUT_SCALE
    return PART_BYTES if key.kind == "part" else PART_BYTES // 4


@dataclass(eq=False)
class _Transfer:
    loads: Counter[tuple[Host, str]]
    """The bytes on each direction of each link."""
    tick_time: float


class Links:
    """A link is full duplex, and gives each of its transfers the same rate."""

    def __init__(self, loop: EventLoop, bytes_per_second: float) -> None:
        self.rates: dict[Host, float] = {}
        """Of the hosts whose links differ from bytes_per_second."""
        self.bytes_per_second = bytes_per_second
        self.progress_times: dict[str, float] = {}
        """When each kind of task last moved a byte."""
        self._loop = loop
        self._transfers: dict[_Transfer, None] = {}
        self._loads: dict[tuple[Host, str], dict[_Transfer, float]] = defaultdict(dict)
        """Those of _transfers, by link."""

    def get_rate(self, host: Host) -> float:
        return self.rates.get(host, self.bytes_per_second)

    def run_transfer(
        self, task: str, flows: Iterable[Flow], get_limit: Callable[[], float | None]
    ) -> Iterator[tuple[float, float]]:
        """Yield the seconds to sleep, and the fraction that has moved by then.

        get_limit returns the sender's own limit in bytes per second.
        """
        transfer, total_bytes = _Transfer(Counter(), self._loop.now), 0.0
        for sender, receiver, size in flows:
            total_bytes += size
            if (sender := sender.parent or sender) is not (receiver := receiver.parent or receiver):
                transfer.loads[sender, "out"] += size
                transfer.loads[receiver, "in"] += size
        fraction = 0.0
        while fraction < 1 and transfer.loads:
            transfer.tick_time = now = self._loop.now
            # A transfer stops ticking if its process is killed or paused.
            min_time = now - 1.5 * TICK_SECONDS
            for stopped in [other for other in self._transfers if other.tick_time < min_time]:
                self._remove_transfer(stopped)
            self._add_transfer(transfer)
            seconds = max(map(self._compute_seconds, transfer.loads.items()))
            seconds = max(seconds, total_bytes / limit) if (limit := get_limit()) else seconds
            delay = min(TICK_SECONDS, (1 - fraction) * seconds)
            fraction = 1.0 if delay < TICK_SECONDS else min(1.0, fraction + delay / seconds)
            self.progress_times[task] = now
            yield delay, fraction
        self._remove_transfer(transfer)

    def _add_transfer(self, transfer: _Transfer) -> None:
        if transfer not in self._transfers:
            self._transfers[transfer] = None
            for link, size in transfer.loads.items():
                self._loads[link][transfer] = size

    def _remove_transfer(self, transfer: _Transfer) -> None:
        if transfer in self._transfers:
            del self._transfers[transfer]
            for link in transfer.loads:
                del self._loads[link][transfer]

    def _compute_seconds(self, load: tuple[tuple[Host, str], float]) -> float:
        """Return how long the load would take if all transfers of its link had started together."""
        link, size = load
        shared_bytes = sum(
            [size if size < other else other for other in self._loads[link].values()]
        )
        return shared_bytes / self.get_rate(link[0])
