"""Looks up host names. A slow name server delays only a process's first connection to a host."""

import os
import socket
import threading
import time
from collections.abc import Iterable
from concurrent.futures import Future, wait
from contextlib import suppress
from dataclasses import dataclass

REFRESH_WAIT_SECONDS = 0.2
"""If a lookup has taken longer, the callers get the result of the previous one."""


@dataclass
class _Entry:
    addresses: list[str]
    lookup: Future[list[str]] | None = None
    start_time: float = 0.0


_entries: dict[str, _Entry] = {}
os.register_at_fork(after_in_child=_entries.clear)  # A child has none of the lookups' threads.


def is_ip_address(host: str) -> bool:
    with suppress(OSError, ValueError):
        return bool(socket.inet_pton(socket.AF_INET, host))
    return False


def resolve_addresses(host: str) -> list[str]:
    """Return the IP addresses of host, in the resolver's order. Raises OSError."""
    if is_ip_address(host):
        return [host]
    entry = _entries.setdefault(host, _Entry([]))
    lookup, addresses = entry.lookup, entry.addresses
    if lookup is None or lookup.done():
        lookup, start_time = Future(), time.monotonic()
        try:
            threading.Thread(target=_run_lookup, args=(host, entry, lookup), daemon=True).start()
        except RuntimeError:  # Out of threads.
            _run_lookup(host, entry, lookup)
        entry.start_time, entry.lookup = start_time, lookup
    seconds = max(0.0, entry.start_time + REFRESH_WAIT_SECONDS - time.monotonic())
    return addresses if addresses and not wait([lookup], seconds).done else lookup.result()


def describe_server_failure(hosts: Iterable[str]) -> str:
    """Look hosts up without the cache. Return an empty string if a name server answers for each."""
    for host in hosts:
        try:
            socket.getaddrinfo(host, None, socket.AF_UNSPEC, socket.SOCK_STREAM)
        except OSError as error:
            if error.errno == socket.EAI_AGAIN:  # A machine that is down may have no record.
                return f"cannot resolve the name {host!r}, because no name server answers"
    return ""


def _run_lookup(host: str, entry: _Entry, lookup: Future[list[str]]) -> None:
    try:
        results = socket.getaddrinfo(host, None, socket.AF_UNSPEC, socket.SOCK_STREAM)
        entry.addresses = list(dict.fromkeys(str(result[4][0]) for result in results))
    except (OSError, ValueError) as error:
        if not (isinstance(error, OSError) and error.errno == socket.EAI_AGAIN and entry.addresses):
            entry.addresses = []
            lookup.set_exception(socket.gaierror(f"cannot resolve the name {host!r}: {error}"))
            return
    lookup.set_result(entry.addresses)
