import pytest

from stepmark.errors import CorruptionError
from stepmark.quorum.acceptor import AcceptorState
from stepmark.quorum.envelope import decode_envelope, encode_envelope
from stepmark.quorum.record import ControlRecord, Version
from tests.records import build_record, decode_earlier_record

RECORD = build_record(7, Version(2, 3), 4, (1, 2, 3))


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


@pytest.mark.parametrize("launch_fields", [{}, {"launch_environment": {"code": "new"}}])
def test_fields_of_format_4_go_to_their_sections(launch_fields):
    fields = {"environment": {"code": "old"}, "launch_generation": 2, "witnesses": [5]}
    record = decode_earlier_record(4, **fields, **launch_fields, failure_count=3, input_step=8)
    assert record.launch.environment == launch_fields.get("launch_environment")
    assert (record.index.environment, record.index.input_step) == ({"code": "old"}, 8)
    assert (record.launch.first_generation, record.membership.witnesses) == (2, (5,))
    assert record.diagnostics.failure_count == 3
