import socket
from collections import Counter

import msgspec
import pytest
import xxhash

from stepmark.parts.messages import FragmentRequest, ReadFragment
from stepmark.quorum.messages import CatalogOffer, MessageToStorage, StorageDirective
from stepmark.quorum.record import NO_VERSION, FragmentId, ObjectKey
from stepmark.transport.framing import HEADER, MAX_FRAME_BYTES, decode_body, encode_frame
from stepmark.transport.handshake import ProtocolError
from stepmark.transport.sockets import receive_message
from tests.unit.transport.mutations import iterate_mutations


def create_offer(port):
    return CatalogOffer(NO_VERSION, b"digest", ("host", port))


DECODER = msgspec.msgpack.Decoder(FragmentRequest | MessageToStorage)
MESSAGES = [
    ReadFragment(1, 2, FragmentId(ObjectKey(2, 3, 4, "part"), 3, 1)),
    StorageDirective(1, 2, 3, 4, True, offer=create_offer(7450)),
]


def receive_bytes(data):
    sender, receiver = socket.socketpair()
    with sender, receiver:
        sender.sendall(data)
        sender.shutdown(socket.SHUT_WR)
        return receive_message(receiver, DECODER)


@pytest.mark.parametrize("message", MESSAGES)
def test_every_damaged_frame_is_refused(message):
    frame = encode_frame(message)
    assert receive_bytes(frame) == message
    for mutated in iterate_mutations(frame, 300):
        with pytest.raises(ConnectionError):
            receive_bytes(mutated)


@pytest.mark.parametrize("message", MESSAGES)
def test_mutated_body_with_a_valid_checksum_raises_only_protocol_errors(message):
    outcomes = Counter()
    for body in iterate_mutations(msgspec.msgpack.encode(message)):
        try:
            outcomes[type(decode_body(body, xxhash.xxh3_64_intdigest(body), DECODER))] += 1
        except ProtocolError:
            outcomes[ProtocolError] += 1
    assert outcomes.keys() == {type(message), ProtocolError}


def test_size_limit_applies_to_both_ends():
    with pytest.raises(ProtocolError, match="exceeds the limit"):
        encode_frame(bytes(MAX_FRAME_BYTES))
    with pytest.raises(ProtocolError, match="exceeds the limit"):
        receive_bytes(HEADER.pack(MAX_FRAME_BYTES + 1, 0))


@pytest.mark.parametrize("port", [-1, 65536])
def test_port_out_of_range_is_refused(port):
    with pytest.raises(ProtocolError, match="malformed"):
        receive_bytes(encode_frame(StorageDirective(1, 2, 3, 4, True, offer=create_offer(port))))
