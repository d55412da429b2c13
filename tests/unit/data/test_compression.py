"""A shard's first bytes determine its compression, whatever its name is."""

import bz2
import gzip
import lzma

import pytest

from stepmark.compatibility import zstd
from stepmark.data import JsonlDataset, TarDataset
from stepmark.errors import DataError
from tests.unit.data.support import FORMATS, open_loader, read_values, write_dataset


def compress_like_pzstd(data):
    frame = zstd.compress(data)
    return b"\x50\x2a\x4d\x18\x04\0\0\0" + len(frame).to_bytes(4, "little") + frame


@pytest.mark.parametrize("compress", [gzip.compress, zstd.compress, compress_like_pzstd])
@pytest.mark.parametrize(
    ("format_name", "name"),
    [("tar", "a.tar"), ("tar", "a.tzst"), ("jsonl", "a.bgz"), ("jsonl", "a.jsonl"), ("jsonl", "a")],
)
def test_compressed_shard_is_read_under_any_name(tmp_path, format_name, name, compress):
    expected = read_values(write_dataset(tmp_path, format_name, [50]), tmp_path)
    (tmp_path / name).write_bytes(compress((tmp_path / f"0.{format_name}").read_bytes()))
    assert read_values(FORMATS[format_name][1](tmp_path / name), tmp_path) == expected


def test_shards_of_a_compressing_shard_writer_are_read(tmp_path):
    import webdataset

    with webdataset.ShardWriter(f"{tmp_path}/%d.tar", maxcount=3, compress=True) as writer:
        for index in range(8):
            writer.write({"__key__": str(index), "cls": index})
    assert (tmp_path / "0.tar").read_bytes().startswith(b"\x1f\x8b")
    records = read_values(TarDataset(tmp_path / "*.tar"), tmp_path)
    assert [int(record["cls"]) for record in records] == list(range(8))


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("a.jsonl.xz", lzma.compress(b"1\n"), "compressed with xz"),
        ("a.jsonl", bz2.compress(b"1\n"), "compressed with bzip2"),
        ("a.jsonl.bgz", bytes(100), "starts with"),
        ("a.jsonl.gz", b"", "has 0 bytes"),
    ],
    ids=["xz", "bzip2", "damaged header", "empty"],
)
def test_unreadable_compression_is_refused_before_any_record(tmp_path, name, content, message):
    (tmp_path / name).write_bytes(content)
    with pytest.raises(DataError, match=message):
        open_loader(JsonlDataset(tmp_path / name), tmp_path, skip_malformed=True)
