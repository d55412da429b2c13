"""Encoded and nested Arrow columns give the values that pyarrow's own reader gives."""

from itertools import product

import pyarrow as pa
import pytest

from stepmark.data import ArrowDataset
from stepmark.errors import DataError
from tests.unit.data.support import read_values

NUMBERS = pa.array([1, 1, None, 2, 2, 3])
STRINGS = pa.array(["a", "a", None, "b", "b", "c"])
TYPE_IDS = pa.array([0, 1, 0, 1, 1, 0], "int8")
# Each function takes and returns an array of 6 values.
TYPES = {
    "dictionary": lambda values: pa.DictionaryArray.from_arrays([5, 0, None, 2, 4, 0], values),
    "run_end": lambda values: pa.RunEndEncodedArray.from_arrays([2, 3, 6], values[1:4]),
    "struct": lambda values: pa.StructArray.from_arrays([values], ["x"], mask=NUMBERS.is_null()),
    "list": lambda values: pa.ListArray.from_arrays([0, 2, None, 3, 3, 5, 6], values),
    "fixed_list": lambda values: pa.FixedSizeListArray.from_arrays(values, 1),
    "map": lambda values: pa.MapArray.from_arrays([0, 2, 2, 3, 3, 5, 6], list("abcdef"), values),
    "list_view": lambda values: pa.ListViewArray.from_arrays([4, 0, 1] * 2, [2, 1, 0] * 2, values),
    "sparse_union": lambda values: pa.UnionArray.from_sparse(TYPE_IDS, [NUMBERS, values]),
    "dense_union": lambda values: pa.UnionArray.from_dense(
        TYPE_IDS, pa.array([0, 0, 1, 1, 2, 2], "int32"), [NUMBERS, values]
    ),
}


def write_column(path, column):
    batch = pa.record_batch({"value": column})
    with pa.ipc.new_stream(path, batch.schema) as writer:
        for part in (batch[:0], batch[:4], batch[4:4], batch[4:], batch):
            writer.write_batch(part)
    return pa.ipc.open_stream(path).read_all().to_pylist()


@pytest.mark.parametrize(
    ("outer", "inner"),
    [pair for pair in product(TYPES, TYPES) if set(pair) != {"dictionary"}],  # IPC excludes it.
)
def test_nested_column_with_empty_batches_is_read(tmp_path, outer, inner):
    expected = write_column(tmp_path / "a.arrow", TYPES[outer](TYPES[inner](STRINGS)))
    dataset = ArrowDataset(tmp_path / "a.arrow")
    if inner == "run_end" and outer.endswith("union"):
        with pytest.raises(DataError, match=r"column 'value' .* has unsupported type"):
            read_values(dataset, tmp_path)
    else:
        assert read_values(dataset, tmp_path) == expected


def test_encodings_of_one_type_form_one_dataset(tmp_path):
    lists = TYPES["list"](STRINGS.cast(pa.string_view()))
    columns = [TYPES["list"](STRINGS), TYPES["dictionary"](lists), TYPES["run_end"](lists)]
    expected = [
        row
        for index, column in enumerate(columns)
        for row in write_column(tmp_path / f"{index}.arrow", column)
    ]
    assert read_values(ArrowDataset(tmp_path / "*.arrow"), tmp_path) == expected
