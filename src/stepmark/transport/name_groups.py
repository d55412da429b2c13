"""Tells a DNS name of one host from that of many."""

import ipaddress
import socket
from contextlib import suppress

from stepmark.transport.resolver import is_ip_address, resolve_addresses
from stepmark.transport.sockets import Address

ALL_INTERFACES = "0.0.0.0"


def resolve_host(host: str) -> set[str]:
    """Return the IPv4 addresses of host. The name of a machine that is down may have none."""
    with suppress(OSError):
        return set(filter(is_ip_address, resolve_addresses(host)))
    return set()


def list_group_members(address: Address) -> list[Address]:
    """Return the addresses of a name that has several, or else an empty list."""
    host, port = address
    members = sorted(resolve_host(host))
    return [(member, port) for member in members] if len(members) > 1 else []


def is_same_host(entry: Address, own_address: Address, bind_host: str) -> bool:
    """Whether entry names no machine but that of own_address, which listens on bind_host."""
    if entry == own_address or entry[1] != own_address[1]:
        return entry == own_address
    members = resolve_host(entry[0])
    if bind_host == ALL_INTERFACES:
        others = {member for member in members if not _is_local_address(member)}
    else:
        others = members - resolve_host(bind_host)
    return bool(members) and (not others or others <= resolve_host(own_address[0]))


def is_loopback_address(host: str) -> bool:
    """A name is not resolved, because other machines may resolve it to another address."""
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _is_local_address(address: str) -> bool:
    """The route to an own address has it as its source. A UDP socket's connect sends nothing."""
    with suppress(OSError), socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        probe.connect((address, 1))
        return probe.getsockname()[0] in (address, "127.0.0.1")
    return False
