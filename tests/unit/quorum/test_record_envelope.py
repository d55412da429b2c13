import pytest

from stepmark.errors import CorruptionError
from stepmark.quorum.acceptor import AcceptorState
from stepmark.quorum.envelope import decode_envelope, encode_envelope
from stepmark.quorum.record import ControlRecord, Version

RECORD = ControlRecord(7, Version(2, 3), 4, (1, 2, 3))


def test_padding_after_an_envelope_is_ignored():
    assert decode_envelope(encode_envelope(RECORD) + bytes(100), ControlRecord) == RECORD


def test_every_flipped_bit_and_every_truncation_is_detected():
    data = encode_envelope(RECORD)
    flipped = [
        (int.from_bytes(data) ^ 1 << bit).to_bytes(len(data)) for bit in range(8 * len(data))
    ]
    for damaged in flipped + [data[:size] for size in range(len(data))]:
        with pytest.raises(CorruptionError):
            decode_envelope(damaged, ControlRecord)


def test_intact_envelope_of_another_type_is_corrupt():
    with pytest.raises(CorruptionError, match="AcceptorState is malformed"):
        decode_envelope(encode_envelope(RECORD), AcceptorState)
