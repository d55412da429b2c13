"""Tells a DNS name of one host from that of many."""

import socket
from contextlib import suppress

from stepmark.transport.sockets import Address


def resolve_host(host: str) -> set[str]:
    """Return the IPv4 addresses of host. The name of a machine that is down may have none."""
    with suppress(OSError, ValueError):
        entries = socket.getaddrinfo(host, None, socket.AF_INET, socket.SOCK_STREAM)
        return {str(entry[4][0]) for entry in entries}
    return set()


def list_group_members(address: Address) -> list[Address]:
    """Return the addresses of a name that has several, or else an empty list."""
    host, port = address
    members = sorted(resolve_host(host))
    return [(member, port) for member in members] if len(members) > 1 else []


def is_same_host(entry: Address, own_address: Address) -> bool:
    """Whether entry names own_address and no other machine."""
    if entry == own_address or entry[1] != own_address[1]:
        return entry == own_address
    members, own_members = resolve_host(entry[0]), resolve_host(own_address[0])
    return bool(members) and members <= own_members
