"""Binary, .npy and Parquet shards, and the checks that all file formats share."""

import numpy as np
import pyarrow
import pyarrow.parquet
import pytest

from stepmark.data import BinaryDataset, Loader, NpyDataset, ParquetDataset
from stepmark.data.index import indexing
from stepmark.errors import DataError, UsageError
from tests.unit.data.support import (
    FORMATS,
    create_context,
    open_loader,
    read_batches,
    read_records,
    read_values,
    simulate_process_restart,
    write_dataset,
)


@pytest.mark.parametrize("suffix", FORMATS)
@pytest.mark.parametrize("shard_sizes", [[0, 1, 700, 0, 13, 1], [0, 2]])
def test_ranks_read_each_record_once(tmp_path, monkeypatch, suffix, shard_sizes):
    monkeypatch.setattr(indexing, "MIN_BLOCK_BYTES", 100)
    dataset = write_dataset(tmp_path, suffix, shard_sizes)
    open_loader(dataset, tmp_path)
    all_ids = []
    batch_types = set()
    for rank in range(3):
        loader = Loader(dataset, 17, shuffle_blocks=3)
        loader.open(create_context(tmp_path, rank, 3))
        for _, _, ids, records in read_batches(loader):
            assert list(map(FORMATS[suffix][2], records)) == ids
            all_ids += ids
            is_list = isinstance(records, list)
            batch_types.add(list if is_list else (records.dtype, records.shape[1:]))
    assert sorted(all_ids) == list(range(sum(shard_sizes)))
    assert len(batch_types) == 1


@pytest.mark.parametrize("suffix", ["jsonl", "bin", "npy", "parquet"])
@pytest.mark.parametrize(
    ("change", "message"),
    [("edit", "digest"), ("truncate", "size changed"), ("delete", "No such file")],
)
def test_shard_that_changes_mid_run_names_file_and_position(tmp_path, suffix, change, message):
    loader = open_loader(write_dataset(tmp_path, suffix, [30, 30]), tmp_path)
    path = tmp_path / f"1.{suffix}"
    content = bytearray(path.read_bytes())
    content[-10] ^= 1
    path.write_bytes(content if change == "edit" else content[:-1])
    if change == "delete":
        path.unlink()
    with pytest.raises(DataError, match=rf"1\.{suffix}'.* bytes \d+ to \d+.*{message}"):
        read_batches(loader)


@pytest.mark.parametrize("suffix", FORMATS)
def test_no_edit_mid_run_changes_a_record(tmp_path, suffix):
    loader = open_loader(write_dataset(tmp_path, suffix, [30]), tmp_path, prefetch=0)
    expected, path, error_count = repr(read_batches(loader)), tmp_path / f"0.{suffix}", 0
    content = path.read_bytes()
    for offset in np.linspace(0, len(content) - 1, 40, dtype=int):
        path.write_bytes(content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :])
        try:
            assert repr(read_batches(loader)) == expected
        except DataError as error:
            assert f"0.{suffix}' changed after it was indexed" in str(error)
            error_count += 1
    assert error_count > 20


@pytest.mark.parametrize("suffix", ["jsonl.gz", "jsonl.zst", "tar", "tar.gz", "arrow", "arrows"])
def test_no_truncation_loses_records(tmp_path, suffix):
    dataset, path = write_dataset(tmp_path, suffix, [50]), tmp_path / f"0.{suffix}"
    content = path.read_bytes()
    end = len(content.rstrip(b"\0")) if suffix == "tar" else len(content)
    for size in {0, 1, end // 2, end - 8, end - 1, *range(0, min(end, 4096), 512)}:
        path.write_bytes(content[:size])
        with pytest.raises(DataError, match=rf"0\.{suffix}'"):
            open_loader(dataset, tmp_path)


@pytest.mark.parametrize("suffix", FORMATS)
def test_every_step_can_be_the_first(tmp_path, monkeypatch, suffix):
    monkeypatch.setattr(indexing, "MIN_BLOCK_BYTES", 20)
    dataset = write_dataset(tmp_path, suffix, [50, 0, 45])
    open_loader(dataset, tmp_path)  # Rank 1 alone cannot build the index.

    def read_from_step(step):
        loader = Loader(dataset, 11, epochs=2, shuffle_blocks=2)
        loader.open(create_context(tmp_path, 1, 2))
        return read_batches(loader, step)

    batches = read_from_step(0)
    for step in range(len(batches)):
        assert repr(read_from_step(step)) == repr(batches[step:])


def test_binary_remainder_is_dropped_only_on_request(tmp_path):
    np.arange(7, dtype="u2").tofile(tmp_path / "a.bin")
    with pytest.raises(DataError, match="drop_remainder=True to omit the last 2 bytes"):
        open_loader(BinaryDataset(tmp_path / "a.bin", 6, dtype="u2"), tmp_path)
    dataset = BinaryDataset(tmp_path / "a.bin", 6, dtype="u2", drop_remainder=True)
    assert np.array_equal(read_values(dataset, tmp_path), [[0, 1, 2], [3, 4, 5]])


@pytest.mark.parametrize("suffix", ["bin", "npy", "parquet"])
def test_truncated_shard_is_rejected_while_indexing(tmp_path, suffix):
    dataset = write_dataset(tmp_path, suffix, [30, 30])
    path = tmp_path / f"1.{suffix}"
    path.write_bytes(path.read_bytes()[:-1])
    with pytest.raises(DataError, match=rf"1\.{suffix}' .* byte \d+"):
        open_loader(dataset, tmp_path)


def test_npy_rows_are_records_without_a_sequence_length(tmp_path):
    rows = np.arange(24, dtype=np.float32).reshape(4, 2, 3).view([("a", "<f4")])
    np.save(tmp_path / "a.npy", rows)
    pairs = read_records(NpyDataset(tmp_path / "a.npy"), tmp_path, shuffle=False)
    assert np.array_equal([record for _, record in pairs], rows)


def test_npy_remainder_is_dropped_only_on_request(tmp_path):
    np.save(tmp_path / "a.npy", np.arange(7))
    with pytest.raises(DataError, match=r"7 tokens.*sequence_length=3.*drop_remainder=True"):
        open_loader(NpyDataset(tmp_path / "a.npy", 3), tmp_path)
    pairs = read_records(NpyDataset(tmp_path / "a.npy", 3, drop_remainder=True), tmp_path)
    assert sorted(record.tolist() for _, record in pairs) == [[0, 1, 2], [3, 4, 5]]


@pytest.mark.parametrize(
    ("array", "message"),
    [
        (np.zeros((2, 3), order="F"), "fortran_order=True"),
        (np.array([None]), "dtype=object"),
        (np.array(1.0), r"shape=\(\)"),
        (np.zeros((2, 0)), "records of 0 bytes"),
        (np.zeros(2, np.int16), r"b\.npy' has record type \('<i2'.*a\.npy' has \('<f8'"),
    ],
)
def test_unsupported_npy_file_is_rejected(tmp_path, array, message):
    np.save(tmp_path / "a.npy", np.zeros(2))
    np.save(tmp_path / "b.npy", array)
    with pytest.raises(DataError, match=message):
        open_loader(NpyDataset(tmp_path / "*.npy"), tmp_path)


def test_binary_dtype_must_divide_the_record_size():
    with pytest.raises(UsageError, match="record_size=6, got float32"):
        BinaryDataset("*.bin", 6, dtype=np.float32)


@pytest.mark.parametrize("compression", ["none", "zstd"])
@pytest.mark.parametrize("columns", [None, ["point"], ["label", "tokens"]])
def test_parquet_reads_selected_nested_and_dictionary_columns(tmp_path, compression, columns):
    rows = [
        {"tokens": list(range(i % 4)), "point": {"x": i, "y": None}, "label": f"class {i // 9}"}
        for i in range(50)
    ]
    table = pyarrow.Table.from_pylist(rows)
    table = table.set_column(2, "label", table["label"].dictionary_encode())
    path = tmp_path / "a.parquet"
    with pyarrow.parquet.ParquetWriter(path, table.schema, compression=compression) as writer:
        for part in (table[:20], table[:0], table[20:]):
            writer.write_table(part)
    expected = [{name: row[name] for name in columns or row} for row in rows]
    assert dict(read_records(ParquetDataset(path, columns), tmp_path)) == dict(enumerate(expected))


def test_parquet_shards_may_have_different_dictionaries(tmp_path):
    for shard, index_type in enumerate(["int8", "int8", "int16"]):
        labels = pyarrow.array([str(shard * 100 + index) for index in range(100)])
        table = pyarrow.table({"label": labels.cast(pyarrow.dictionary(index_type, "string"))})
        pyarrow.parquet.write_table(table, tmp_path / f"{shard}.parquet")
    records = dict(read_records(ParquetDataset(tmp_path / "*.parquet"), tmp_path))
    assert records == {index: {"label": str(index)} for index in range(300)}


def test_parquet_schema_and_page_errors_name_the_file(tmp_path):
    dataset = write_dataset(tmp_path, "parquet", [30])
    path = tmp_path / "0.parquet"
    with pytest.raises(DataError, match=r"0\.parquet' must have one column 'label'"):
        open_loader(ParquetDataset(path, ["label"]), tmp_path)

    path.write_bytes(b"PAR1" + b"\xff" * 40 + path.read_bytes()[44:])
    with pytest.raises(DataError, match=r"0\.parquet' has malformed Parquet data at byte 4"):
        read_records(dataset, tmp_path)

    simulate_process_restart()
    pyarrow.parquet.write_table(pyarrow.table({"id": [1.5], "text": ["a"]}), tmp_path / "1.parquet")
    with pytest.raises(DataError, match=r"'id' has type 'double' in .*1\.parquet', but 'int64'"):
        open_loader(dataset, tmp_path)
