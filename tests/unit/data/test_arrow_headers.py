"""Schemas, dictionaries and extension types decide a record's value as much as its batch does."""

import hashlib
from unittest import mock

import pyarrow.parquet
import pytest

from stepmark.data import ArrowDataset, ParquetDataset
from stepmark.data.formats import file_dataset
from stepmark.data.index.shard_index import load_changes
from stepmark.errors import DataError
from tests.unit.data.support import open_loader, read_values, simulate_process_restart

WRITERS = [pyarrow.ipc.new_file, pyarrow.ipc.new_stream]


def write_table(new_writer, path, table, **options):
    with new_writer(path, table.schema, options=pyarrow.ipc.IpcWriteOptions(**options)) as writer:
        writer.write_table(table)


@pytest.mark.parametrize("new_writer", WRITERS)
def test_edited_dictionary_changes_the_fingerprint(tmp_path, new_writer):
    def get_fingerprint(name, label):
        table = pyarrow.table({"label": pyarrow.array(["cat", label]).dictionary_encode()})
        write_table(new_writer, tmp_path / name, table)
        return ArrowDataset(tmp_path / name).get_fingerprint()

    assert get_fingerprint("a", "dog") == get_fingerprint("b", "dog") != get_fingerprint("c", "fox")


@pytest.mark.parametrize("new_writer", WRITERS)
@pytest.mark.parametrize(("shard", "columns"), [(1, None), (0, ["a"])])
def test_swapped_column_names_change_the_fingerprint(tmp_path, new_writer, shard, columns):
    for index in range(2):
        write_table(new_writer, tmp_path / f"{index}", pyarrow.table([[1], [2]], ["a", "b"]))
    original = ArrowDataset(tmp_path / "*", columns).get_fingerprint()
    write_table(new_writer, tmp_path / f"{shard}", pyarrow.table([[1], [2]], ["b", "a"]))
    assert ArrowDataset(tmp_path / "*", columns).get_fingerprint() != original


class HashedWrapper:
    def __init__(self, path):
        inner = ArrowDataset(path)
        fingerprint = hashlib.sha256(inner.get_fingerprint().encode()).hexdigest()
        self.get_fingerprint = lambda: fingerprint
        self.get_shard_sizes, self.read_records = lambda: [2], inner.read_records


def test_fingerprint_that_module_level_code_hashes(tmp_path, monkeypatch):
    def get_fingerprint(label, import_version, job_version):
        table = pyarrow.table({"label": pyarrow.array(["cat", label]).dictionary_encode()})
        write_table(pyarrow.ipc.new_file, tmp_path / "0.arrow", table)
        monkeypatch.setenv("STEPMARK_RULES_VERSION", import_version)
        with mock.patch.object(file_dataset, "is_importing_job", return_value=True):
            dataset = HashedWrapper(tmp_path / "0.arrow")
        monkeypatch.setenv("STEPMARK_RULES_VERSION", job_version)
        try:
            return open_loader(dataset, tmp_path).get_fingerprint()
        finally:
            file_dataset.omitted_details.clear()

    assert get_fingerprint("dog", "2", "1") == get_fingerprint("dog", "1", "1")
    assert get_fingerprint("dog", "2", "2") != get_fingerprint("fox", "2", "2")


def test_file_with_an_edited_schema_is_named(tmp_path):
    for names in (["a", "b"], ["b", "a"]):
        write_table(pyarrow.ipc.new_file, tmp_path / "0.arrow", pyarrow.table([[1], [2]], names))
        simulate_process_restart()
        open_loader(ArrowDataset(tmp_path / "0.arrow"), tmp_path)
    assert "0.arrow' changed in its schema" in load_changes(tmp_path)


@pytest.mark.parametrize("row_count", [5, 40_000])
def test_file_with_dictionary_deltas_has_the_rows_of_pyarrow(tmp_path, row_count):
    labels = [f"label {index}" for index in range(8)]
    chunks = [
        pyarrow.DictionaryArray.from_arrays([index] * row_count, labels[: index + 1])
        for index in range(len(labels) if row_count < 100 else 3)
    ]
    table = pyarrow.table({"label": pyarrow.chunked_array(chunks + chunks[-1:])})
    write_table(pyarrow.ipc.new_file, tmp_path / "a", table, emit_dictionary_deltas=True)
    expected = pyarrow.ipc.open_file(tmp_path / "a").read_all().to_pylist()
    assert read_values(ArrowDataset(tmp_path / "a"), tmp_path, batch_size=5000) == expected


class Quantity(pyarrow.ExtensionType):
    def __init__(self, storage_type):
        super().__init__(storage_type, "test.quantity")

    def __arrow_ext_serialize__(self):
        return b""

    @classmethod
    def __arrow_ext_deserialize__(cls, storage_type, serialized):
        return cls(storage_type)


@pytest.fixture
def registered_type():
    pyarrow.register_extension_type(Quantity(pyarrow.float32()))
    yield
    pyarrow.unregister_extension_type("test.quantity")


@pytest.mark.parametrize("is_nested", [False, True])
@pytest.mark.parametrize("create_dataset", [ArrowDataset, ParquetDataset])
def test_extension_types_with_other_storage_are_refused(
    tmp_path, registered_type, create_dataset, is_nested
):
    for index, name in enumerate(["float32", "float64"]):
        storage = pyarrow.array([16777217.1], name)
        column = Quantity(storage.type).wrap_array(storage)
        if is_nested:
            column = pyarrow.StructArray.from_arrays([column], ["inner"])
        table, path = pyarrow.table({"value": column}), tmp_path / f"{index}.shard"
        if create_dataset is ArrowDataset:
            write_table(pyarrow.ipc.new_file, path, table)
        else:
            pyarrow.parquet.write_table(table, path)
    with pytest.raises(DataError, match="column 'value' has type"):
        read_values(create_dataset(tmp_path / "*.shard"), tmp_path)
