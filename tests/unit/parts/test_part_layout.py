import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from stepmark.errors import CorruptionError
from stepmark.parts.layout import FOOTER_BYTES, PartFooter, encode_footer, split_part

SIZES = st.integers(0, 40) | st.integers(0, 2**64 - 1)


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.binary(max_size=40), SIZES, SIZES, st.booleans())
def test_footer_must_describe_the_whole_part(body, state_size, tail_size, is_consistent):
    if is_consistent:
        state_size %= len(body) + 1
        tail_size = len(body) - state_size
    footer = PartFooter(1, 2, state_size, tail_size, 3, 0)
    part = memoryview(body + encode_footer(footer))
    if state_size + tail_size == len(body):
        assert split_part(part) == (body[:state_size], body[state_size:], footer)
    else:
        with pytest.raises(CorruptionError):
            split_part(part)


@settings(derandomize=True, deadline=None)
@given(st.binary(max_size=2 * FOOTER_BYTES))
def test_arbitrary_bytes_are_refused(data):
    with pytest.raises(CorruptionError):
        split_part(memoryview(data))


def test_other_version_is_refused():
    footer = encode_footer(PartFooter(0, 0, 0, 0, 0, 0))
    with pytest.raises(CorruptionError, match="version=2"):
        split_part(memoryview(footer[:-8] + (2).to_bytes(8, "little")))
