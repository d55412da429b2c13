import json

import pytest

from stepmark.protocol.fingerprint import describe_differences


@pytest.mark.parametrize(
    ("saved", "current", "location"),
    [
        (["--key", "s3cret", "--lr", "1"], ["--key", "s3cret", "--lr", "2"], "4 (--lr)"),
        (["--key=s3cret"], ["--key=other"], "1 (--key)"),
        (['s3"cret\\', "a"], ['s3"cret\\', "b"], "2"),
        (["s3cret", "--fast"], ["s3cret"], "2 (--fast)"),
        (["-ps3cret"], [""], "1"),
    ],
)
def test_mismatch_names_the_argument_but_no_value(saved, current, location):
    message = describe_differences({"args": json.dumps(saved)}, {"args": json.dumps(current)})
    assert message == f"args differ at argument {location} (--allow-change args accepts this)"


def test_mismatch_beyond_the_stored_prefix_shows_no_value():
    saved, current = ({"args": f'["s3cret", "xx... ({digest})'} for digest in "ab")
    assert describe_differences(saved, current) == "args differ (--allow-change args accepts this)"
