import random

from stepmark.quorum.envelope import encode_envelope
from stepmark.quorum.patches import create_patch, expand_record

CONTENT = random.Random(0).randbytes(3 << 20)
BASE, RECORD = encode_envelope((1, CONTENT)), encode_envelope((1000, CONTENT))


def test_patch_of_a_small_change_is_small():
    patch = create_patch(BASE, RECORD)
    assert len(patch) < 1000
    assert expand_record(BASE, patch) == expand_record(b"", RECORD) == RECORD


def test_truncated_patch_or_another_base_gives_no_record():
    patch = create_patch(BASE, RECORD)
    assert expand_record(BASE, patch[:-1]) is None
    for base in (b"", BASE[:-1], BASE[:1000] + bytes([BASE[1000] ^ 1]) + BASE[1001:]):
        assert expand_record(base, patch) is None
