"""Compressed JSONL, WebDataset and Arrow shards, as their usual writers produce them."""

import gzip
import io
import subprocess
import tarfile
import threading
from functools import cache
from pathlib import Path
from unittest import mock

import numpy as np
import polars
import pyarrow as pa
import pytest

from stepmark.compatibility import zstd
from stepmark.data import ArrowDataset, JsonlDataset, TarDataset
from stepmark.data.formats import block_readers
from stepmark.data.index import cache_writes, indexing
from stepmark.errors import DataError
from tests.unit.data.support import open_loader, read_batches, read_values, write_dataset

ROWS = [{"id": index, "label": f"class {index // 9}", "tokens": [index] * 3} for index in range(50)]


@pytest.fixture(autouse=True)
def use_small_blocks(monkeypatch):
    monkeypatch.setattr(indexing, "MIN_BLOCK_BYTES", 100)


@pytest.mark.parametrize(("suffix", "compress"), [("gz", gzip.compress), ("ZST", zstd.compress)])
def test_concatenated_frames_and_plain_files_are_read(tmp_path, suffix, compress):
    frames = [b"\xef\xbb\xbf1\r\n2", b"", b"3\r\n\r\n4"]
    (tmp_path / f"a.jsonl.{suffix}").write_bytes(b"".join(map(compress, frames)))
    (tmp_path / "b.jsonl").write_text("5")
    assert read_values(JsonlDataset(tmp_path / "*.jsonl*"), tmp_path) == [1, 23, 4, 5]


def test_malformed_compressed_record_names_its_line(tmp_path):
    (tmp_path / "a.jsonl.gz").write_bytes(gzip.compress(b"1\n2\n{\n"))
    with pytest.raises(DataError, match=r"a\.jsonl\.gz', line 3"):
        read_values(JsonlDataset(tmp_path / "a.jsonl.gz"), tmp_path)


def test_epoch_opens_each_shard_once_and_a_seek_opens_one(tmp_path):
    dataset = write_dataset(tmp_path, "jsonl.gz", [500] * 5)
    loader = open_loader(dataset, tmp_path, 10, shuffle_blocks=3)
    with mock.patch.object(
        block_readers, "create_stream", wraps=block_readers.create_stream
    ) as spy:
        batches = read_batches(loader)
        assert spy.call_count == 5
        assert read_batches(loader, 249) == batches[249:]
        assert spy.call_count == 6


@pytest.mark.parametrize("name", ["a.tar", "a.tar.gz"])
def test_tar_records_equal_those_of_webdataset(tmp_path, name):
    import webdataset

    path = str(tmp_path / name)
    with webdataset.TarWriter(path) as writer:
        for row in ROWS:
            key = f"v1.0/{'é' * 3 * row['id']}{row['id']}"
            writer.write({"__key__": key, "json": row, "cls": row["id"], "seg.BIN": b""})
    expected = [
        {key: sample[key] for key in ("__key__", "json", "cls", "seg.bin")}
        for sample in webdataset.WebDataset(path, shardshuffle=False)
    ]
    assert read_values(TarDataset(path), tmp_path) == expected
    assert len(expected) == len(ROWS)


def run_tar(directory, names):
    (directory / "subdirectory").mkdir()
    (directory / "link.jpg").symlink_to("1.jpg")
    for name in set(names) - {"subdirectory", "link.jpg"}:
        (directory / name).write_text(name)
    subprocess.run(["tar", "--hard-dereference", "-cf", "a.tar", *names], cwd=directory, check=True)
    return TarDataset(directory / "a.tar")


def test_tar_metadata_is_no_record(tmp_path):
    dataset = run_tar(tmp_path, ["README", "1.cls", "._1.jpg", "subdirectory", "1.jpg"])
    assert read_values(dataset, tmp_path) == [{"__key__": "1", "cls": b"1.cls", "jpg": b"1.jpg"}]


@pytest.mark.parametrize(
    ("names", "message"),
    [
        (["1.cls", "2.cls", "1.jpg"], "record '1' are not adjacent"),
        (["1.jpg", "1.JPG"], "repeats an extension"),
        (["1.jpg", "link.jpg"], "not a regular file"),
    ],
)
def test_tar_members_that_would_be_lost_are_rejected(tmp_path, names, message):
    with pytest.raises(DataError, match=message):
        open_loader(run_tar(tmp_path, names), tmp_path)


@pytest.mark.parametrize("suffix", ["tar", "arrows"])
def test_data_after_the_end_marker_is_rejected(tmp_path, suffix):
    dataset, path = write_dataset(tmp_path, suffix, [3]), tmp_path / f"0.{suffix}"
    path.write_bytes(2 * path.read_bytes())
    with pytest.raises(DataError, match=r"byte \d+"):
        open_loader(dataset, tmp_path)


def test_directory_from_save_to_disk_is_read_without_its_cache_files(tmp_path):
    import datasets

    rows = [row | {"matrix": [[row["id"], 1]]} for row in ROWS]
    saved = datasets.Dataset.from_list(rows).cast_column(
        "matrix", datasets.Array2D((1, 2), "int32")
    )
    saved.shuffle(seed=0).save_to_disk(tmp_path / "train", num_shards=3)
    loaded = datasets.load_from_disk(tmp_path / "train")
    loaded.map(lambda row: {"id": 0})
    assert read_values(ArrowDataset(tmp_path / "train"), tmp_path) == loaded.to_list()


@pytest.mark.parametrize("columns", [None, ["tokens", "label"]])
def test_arrow_files_of_pandas_and_polars_form_one_dataset(tmp_path, columns):
    frame = polars.DataFrame(ROWS).with_columns(polars.col("label").cast(polars.Categorical))
    frame.write_ipc(tmp_path / "0.arrow", compression="zstd")
    frame.write_ipc_stream(tmp_path / "1.arrow")
    frame.lazy().sink_ipc(tmp_path / "2.arrow", record_batch_size=7)
    frame.to_pandas().to_feather(tmp_path / "3.arrow", chunksize=7)
    expected = [{name: row[name] for name in columns or row} for row in ROWS]
    assert read_values(ArrowDataset(tmp_path / "*.arrow", columns), tmp_path) == 4 * expected


@pytest.mark.parametrize("block_bytes", [100, 1500])
@pytest.mark.parametrize("has_constant_column", [False, True])
@pytest.mark.parametrize("has_deltas", [False, True])
def test_arrow_stream_may_change_its_dictionaries(
    tmp_path, monkeypatch, has_deltas, has_constant_column, block_bytes
):
    monkeypatch.setattr(indexing, "MIN_BLOCK_BYTES", block_bytes)
    batches = []
    for labels in ["ab", "ab", "abc", "", "xy", "xyz", "xyz", "a"]:
        columns = {"label": pa.array(list(labels), "string").dictionary_encode()}
        if has_constant_column:
            columns["split"] = pa.DictionaryArray.from_arrays(
                np.zeros(len(labels), "i4"), ["train"]
            )
        batches.append(pa.record_batch(columns))
    options = pa.ipc.IpcWriteOptions(emit_dictionary_deltas=has_deltas)
    with pa.ipc.new_stream(tmp_path / "a.arrow", batches[0].schema, options=options) as writer:
        for batch in batches:
            writer.write(batch)
    expected = [row for batch in batches for row in batch.to_pylist()]
    assert read_values(ArrowDataset(tmp_path / "a.arrow"), tmp_path) == expected


@pytest.mark.parametrize("mode", ["w", "w:gz"])
def test_fingerprint_of_a_tar_file_covers_its_records_and_not_its_times(tmp_path, mode):
    def compute_fingerprint(directory_name, mtime, name="1.cls", data=b"1"):
        (directory := tmp_path / directory_name).mkdir()
        with tarfile.open(
            path := directory / f"a.tar{mode[1:].replace(':', '.')}", mode
        ) as archive:
            (member := tarfile.TarInfo(name)).size, member.mtime = len(data), mtime
            archive.addfile(member, io.BytesIO(data))
        return open_loader(TarDataset(path), directory).get_fingerprint()["dataset"]

    expected = compute_fingerprint("first", 1.5)
    assert compute_fingerprint("later", 2.25) == expected
    assert compute_fingerprint("data", 1.5, data=b"2") != expected
    assert compute_fingerprint("name", 1.5, name="2.cls") != expected


@pytest.fixture
def use_short_write_timeout(monkeypatch):
    """Later tests get another writer, because one with an overdue write awaits no other."""
    monkeypatch.setattr(cache_writes, "WRITE_TIMEOUT_SECONDS", 0.01)
    monkeypatch.setattr(cache_writes, "_get_writer", cache(cache_writes._get_writer.__wrapped__))


@pytest.mark.usefixtures("use_short_write_timeout")
def test_dataset_opens_while_the_writes_to_its_cache_hang(tmp_path, monkeypatch):
    is_thawed, mkdir = threading.Event(), Path.mkdir
    (tmp_path / "a.jsonl").write_text("1\n")
    monkeypatch.setattr(Path, "mkdir", lambda *a, **k: is_thawed.wait(30) and mkdir(*a, **k))
    try:
        assert read_values(JsonlDataset(tmp_path / "a.jsonl"), tmp_path / "cache") == [1]
    finally:
        is_thawed.set()
    cache_writes.write_cache((is_written := threading.Event()).set)
    assert is_written.wait(60) and list((tmp_path / "cache").glob("*.index"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="hung_index_cache_blocks_recovery")
@pytest.mark.usefixtures("use_short_write_timeout")
def test_dataset_opens_while_the_reads_of_its_cache_hang(tmp_path, monkeypatch):
    is_thawed, timed_out_paths, read_bytes = threading.Event(), [], Path.read_bytes

    def read_after_thaw(path):
        if path.suffix == ".index" and not is_thawed.wait(1):
            timed_out_paths.append(path)
        return read_bytes(path)

    (tmp_path / "a.jsonl").write_text("1\n")
    monkeypatch.setattr(Path, "read_bytes", read_after_thaw)
    try:
        read_values(JsonlDataset(tmp_path / "a.jsonl"), tmp_path / "cache")
        assert not timed_out_paths
    finally:
        is_thawed.set()
