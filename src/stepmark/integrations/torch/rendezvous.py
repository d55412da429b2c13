"""Creates the default process group of one generation, and destroys it when that has ended."""

import socket
import threading
from collections import Counter
from datetime import timedelta
from typing import Any

import torch.distributed as dist
from torch._C._distributed_c10d import PrefixStore, Store, TCPStore

from stepmark.errors import UsageError
from stepmark.integrations.torch.gloo import GlooConnection, wait_for_peers
from stepmark.integrations.torch.process_group import BACKEND_NAME, FencedProcessGroup
from stepmark.transport.sockets import create_listener, is_public_address
from stepmark.worker.session import Session
from stepmark.worker.worker import Worker, get_session

TIMEOUT = timedelta(days=7)
"""The coordinator detects stalls. A short timeout here would end steps that are just slow."""


def init_process_group(
    worker: Worker, *, ordered_sums: bool = True, trusted_network: bool = False
) -> None:
    """Replace `torch.distributed.init_process_group`. Every rank calls it in the job's function.

    The group runs on Gloo, listens only on the address that this node advertises, and is destroyed
    when the generation ends.

    Args:
        ordered_sums: Add floating-point all-reduces in rank order. With False, Gloo's ring adds
            them, in an order that depends on an element's offset in its bucket. Pass False only
            with two ranks, or with `find_unused_parameters=True`, which fixes the buckets.
            journal/pytorch.md compares the speed.
        trusted_network: Run although the job uses TLS or this node's address is public. Gloo has
            no authentication or encryption, so pass True only if a firewall protects its ports.
    """
    session = get_session(worker)
    with session.enter_library():
        if dist.is_initialized():
            raise UsageError(
                "a default process group already exists; call "
                "stepmark.integrations.torch.init_process_group(worker) once, in place of "
                "torch.distributed.init_process_group"
            )
        host = socket.gethostbyname(session.resources.config.address[0])
        if not trusted_network:
            check_gloo_address(host, has_tls=session.resources.config.credentials.tls is not None)
        factory = _GroupFactory(session, _connect_store(worker, host), host, ordered_sums)
        session.cleanup.callback(factory.destroy_groups)
        dist.Backend.register_backend(
            BACKEND_NAME, factory.create_group, extended_api=True, devices=["cpu"]
        )
        dist.init_process_group(
            BACKEND_NAME,
            store=factory.store,
            rank=worker.rank,
            world_size=worker.world_size,
            timeout=TIMEOUT,
        )


def check_gloo_address(address: str, has_tls: bool) -> None:
    """Refuse an address on a network that is public, or that the job's TLS marks as untrusted."""
    if is_public_address(address) or (has_tls and not address.startswith("127.")):
        reason = "the job's TLS does not cover it" if has_tls else "that address is public"
        raise UsageError(
            f"Gloo would listen on {address} without authentication, and {reason}; use "
            "worker.all_reduce, or pass trusted_network=True if a firewall protects its ports"
        )


def _connect_store(worker: Worker, host: str) -> Store:
    """Serve the store on rank 0. Its address differs between generations, so it is not digested."""
    store, address = None, None
    if worker.rank == 0:
        # Without a listener of ours, TCPStore binds to every interface.
        listener = create_listener(host, 0)
        port = listener.getsockname()[1]
        address = [host, port]
        store = TCPStore(
            host,
            port,
            is_master=True,
            timeout=TIMEOUT,
            wait_for_workers=False,
            master_listen_fd=listener.detach(),
        )
    (server_host, port), _ = get_session(worker).run_collective(
        lambda group, step, bits: group.broadcast(address, 0, step, bits)
    )
    with wait_for_peers(get_session(worker)):
        return store or TCPStore(server_host, port, timeout=TIMEOUT)


class _GroupFactory:
    """Owns the default group and every `new_group` of one generation."""

    def __init__(self, session: Session, store: Store, host: str, ordered_sums: bool) -> None:
        self.store = store
        self._session = session
        self._host = host
        self._ordered_sums = ordered_sums
        self._connections: list[GlooConnection] = []
        self._group_counts: Counter[str] = Counter()
        self._lock = threading.Lock()
        self._watcher = threading.Thread(target=self._abort_when_fenced, name="gloo-fence")
        self._watcher.start()

    def create_group(self, options: Any, _backend_options: object) -> FencedProcessGroup:
        # PyTorch's group names come from a counter that a failed rendezvous leaves advanced.
        members = str(options.global_ranks_in_group)
        self._group_counts[members] += 1
        store = PrefixStore(f"{members}/{self._group_counts[members]}", self.store)
        with self._session.enter_library():
            connection = GlooConnection(
                self._session, store, self._host, options.group_rank, options.group_size, TIMEOUT
            )
            with self._lock:
                self._session.check_fence()
                self._connections.append(connection)
        return FencedProcessGroup(connection, self._ordered_sums)

    def destroy_groups(self) -> None:
        self._watcher.join()
        for connection in self._connections:
            connection.close()
        if dist.is_initialized():
            dist.destroy_process_group()
        del self.store  # The backend registry keeps this factory until the next generation.

    def _abort_when_fenced(self) -> None:
        self._session.resources.link.wait_until(lambda _: self._session.is_fenced())
        with self._lock:
            for connection in self._connections:
                connection.abort()
