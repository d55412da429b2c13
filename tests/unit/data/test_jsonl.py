"""JSONL parsing and its tolerance of common file variants."""

import codecs
import hashlib
import json
import math
import tempfile
from pathlib import Path
from unittest import mock

import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from stepmark.data import JsonlDataset
from stepmark.data.formats import jsonl
from stepmark.data.index import indexing
from stepmark.errors import DataError
from tests.unit.data.support import encode_jsonl, open_loader, read_batches, read_records

json_values = st.recursive(
    st.none() | st.booleans() | st.integers() | st.floats() | st.text(),
    lambda children: st.lists(children, max_size=3) | st.dictionaries(st.text(), children),
    max_leaves=4,
)


def read_content(content, **options):
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "shard.jsonl")
        path.write_bytes(content)
        return read_records(JsonlDataset(path), directory, **options)


@settings(derandomize=True, deadline=None, max_examples=60)
@given(st.lists(json_values, min_size=1, max_size=5))
@example([math.nan, [math.inf, -math.inf], -0.0, 5e-324, "\ud800", "\u2028\0"])
@example([10**40, 2**64, 2 * 10**19 - 1, -(2**63) - 1, 3 * 10**19, {"a": -2 * 10**19 + 1}])
def test_output_of_json_dumps_is_read_exactly(records):
    pairs = read_content(encode_jsonl(records), shuffle=False)
    assert json.dumps([record for _, record in pairs]) == json.dumps(records)


@settings(derandomize=True, deadline=None, max_examples=60)
@given(
    lines=st.lists(
        st.tuples(
            st.sampled_from([b"", b"", codecs.BOM_UTF8, b"\n", b" \t\r\n\r\n", b"  ", b"\n" * 99]),
            st.integers(0, 150),
            st.sampled_from([b"\n", b"\r\n"]),
        ),
        min_size=1,
        max_size=30,
    ),
    has_final_newline=st.booleans(),
)
def test_variants_give_the_records_and_order_of_a_clean_file(lines, has_final_newline):
    records = [f"{index}{'x' * length}" for index, (_, length, _) in enumerate(lines)]
    content = b"".join(
        prefix + json.dumps(record).encode() + ending
        for record, (prefix, _, ending) in zip(records, lines, strict=True)
    )
    with mock.patch.object(indexing, "MIN_BLOCK_BYTES", 20):
        expected = read_content(encode_jsonl(records), shuffle_blocks=2)
        with mock.patch.object(jsonl, "_LINE_CHUNK_BYTES", 1):
            actual = read_content(
                content + b"\n" if has_final_newline else content.rstrip(), shuffle_blocks=2
            )
    assert actual == expected
    assert sorted(actual) == list(enumerate(records))


def test_file_order_of_sampler_version_1_is_unchanged():
    content = encode_jsonl([index, "x" * (index % 4000)] for index in range(10_000))
    ids = [record_id for record_id, _ in read_content(content, batch_size=1000)]
    assert sorted(ids) == list(range(10_000))
    assert hashlib.sha256(repr(ids).encode()).hexdigest()[:16] == "1ef5fb2e8f868210"


@pytest.mark.parametrize(
    "line", [b'{"a": ', b"1 2", b'"\xff"', b"{'a': 1}", b"\x1b[2J", b"1\r2", b"[" * 5000]
)
def test_malformed_record_names_file_and_line(tmp_path, line):
    (tmp_path / "a.jsonl").write_bytes(b"1\r\n\n2\n" + line + b"\n3\n")
    loader = open_loader(JsonlDataset(tmp_path / "a.jsonl"), tmp_path, batch_size=1)
    with pytest.raises(DataError, match=r"a\.jsonl', line 4 \(byte 6\)") as error:
        read_batches(loader)
    assert str(error.value).isprintable()


def test_other_encodings_are_rejected():
    with pytest.raises(DataError, match="per line in UTF-8"):
        read_content("1\n".encode("utf-16"))


def test_oversized_line_is_rejected_while_indexing(tmp_path, monkeypatch):
    monkeypatch.setattr(jsonl, "MAX_LINE_BYTES", 2**20)
    (tmp_path / "a.jsonl").write_bytes(b"1\n" + b"2" * 5 * 2**20)
    with pytest.raises(DataError, match=r"line 2 .* longer than 1048576 bytes"):
        open_loader(JsonlDataset(tmp_path / "a.jsonl"), tmp_path)
