"""Requests manifest files on a storage node's port."""

import msgspec

from stepmark.quorum.messages import ManifestContents, ReadManifests
from stepmark.transport.pool import ConnectionPool
from stepmark.transport.sockets import Address, receive_message, send_message

_DECODER = msgspec.msgpack.Decoder(ManifestContents)


def request_manifests(
    pool: ConnectionPool, address: Address, timeout: float, request: ReadManifests
) -> tuple[bytes, ...]:
    """Return the first batch of the files that the node has, unverified. Raises OSError."""
    with pool.borrow_connection(address, timeout) as connection:
        send_message(connection, request)
        return receive_message(connection, _DECODER).contents
