"""Finds any rank's listener without a collective. See journal/lazy-collectives.md.

A rank's assignment has only the addresses of its hypercube peers. A request for another address is
forwarded from peer to peer, so it uses only the links that the job's own collectives need.
"""

import msgspec

from stepmark.exchange.listener import ExchangeListener, PeerHello
from stepmark.exchange.topology import get_next_hop
from stepmark.transport import sockets
from stepmark.transport.handshake import HANDSHAKE_TIMEOUT_SECONDS, ProtocolError
from stepmark.transport.sockets import Address

_ADDRESS_DECODER = msgspec.msgpack.Decoder(Address)


class AddressResolver:
    """Answers the requests that reach listener. It is thread-safe, and its ranks are the job's."""

    def __init__(
        self,
        listener: ExchangeListener,
        rank: int,
        world_size: int,
        peer_addresses: dict[int, Address],
    ) -> None:
        self._listener = listener
        self._rank = rank
        self._world_size = world_size
        self._addresses = dict(peer_addresses)
        listener.resolve_address = self.resolve_address

    def resolve_address(self, rank: int) -> Address:
        """Return another rank's address. Raises OSError while a forwarding rank is unavailable."""
        if rank not in self._addresses:
            if rank == self._rank or not 0 <= rank < self._world_size:
                raise ProtocolError(f"rank {self._rank} of {self._world_size} has no peer {rank}")
            listener = self._listener
            next_hop = self._addresses[get_next_hop(self._rank, rank, self._world_size)]
            request = PeerHello(
                listener.generation,
                self._rank,
                rank,
                is_address_request=True,
                job_id=listener.job_id,
            )
            with sockets.connect(next_hop, listener.credentials, HANDSHAKE_TIMEOUT_SECONDS) as peer:
                sockets.send_message(peer, request)
                self._addresses[rank] = sockets.receive_message(peer, _ADDRESS_DECODER)
        return self._addresses[rank]
