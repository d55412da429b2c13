"""Runs the ranks of a group as threads that talk over loopback TCP."""

from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

from stepmark.exchange.group import ExchangeGroup
from stepmark.exchange.listener import ExchangeListener
from stepmark.transport.handshake import Credentials
from stepmark.transport.sockets import create_listener

CREDENTIALS = Credentials("test-token")
TIMEOUT_SECONDS = 60


class LocalRanks:
    def __init__(self, world_size: int, credentials: Credentials = CREDENTIALS) -> None:
        self.world_size = world_size
        self.credentials = credentials
        self._sockets = [create_listener("127.0.0.1", 0) for _ in range(world_size)]
        self.addresses = {rank: server.getsockname() for rank, server in enumerate(self._sockets)}
        self.listeners = [
            ExchangeListener(server.dup(), credentials, 1) for server in self._sockets
        ]
        self.groups: list[ExchangeGroup] = []
        self._created_groups: list[ExchangeGroup] = []
        self._executor = ThreadPoolExecutor(world_size + 2)
        self.submit = self._executor.submit

    def __enter__(self) -> "LocalRanks":
        return self

    def __exit__(self, *_) -> None:
        for group in self._created_groups:
            group.abort()
        self._executor.shutdown()
        for resource in self._created_groups + self.listeners + self._sockets:
            resource.close()

    def restart_rank(
        self, rank: int, generation: int, credentials: Credentials | None = None
    ) -> None:
        """Replace the rank's listener, as a new worker process does with its agent's socket."""
        self.listeners[rank].close()
        self.listeners[rank] = ExchangeListener(
            self._sockets[rank].dup(), credentials or self.credentials, generation
        )

    def create_group(self, rank: int, group_class=ExchangeGroup, **overrides) -> ExchangeGroup:
        arguments = {
            "listener": self.listeners[rank],
            "world_size": self.world_size,
            "resolve_address": overrides.pop("peer_addresses", self.addresses).get,
            "report_wait": lambda peer_rank: None,
        }
        group = group_class(rank=rank, **arguments | overrides)
        self._created_groups.append(group)
        return group

    def connect_all(self, **overrides) -> "LocalRanks":
        self.groups = [self.create_group(rank, **overrides) for rank in range(self.world_size)]
        self.run_all(ExchangeGroup.connect)
        return self

    def start_all(self, function: Callable[[ExchangeGroup], object]) -> list[Future]:
        return [self.submit(function, group) for group in self.groups]

    def run_all(self, function: Callable[[ExchangeGroup], object]) -> list:
        return [future.result(TIMEOUT_SECONDS) for future in self.start_all(function)]
