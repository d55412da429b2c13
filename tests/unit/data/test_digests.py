import array
import collections
import dataclasses
import datetime
import decimal
import fractions
import functools
import io
import os
import pathlib
import subprocess
import sys
import types
import zlib

import attrs
import msgspec
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
import scipy.sparse
import torch
from hypothesis import given, settings
from hypothesis import strategies as st
from PIL import Image
from transformers import BatchEncoding

from stepmark.data.batch import Batch
from stepmark.data.digests import compute_batch_digest, compute_released_batch_digest


@dataclasses.dataclass
class Example:
    __module__ = "records"
    value: object


class Label(str):
    pass


class Record:
    __module__ = "records"  # The digest has this name, and the file also runs as __main__.

    def __init__(self, value):
        self.value, self.owner = value, self


@dataclasses.dataclass
class CachingExample:
    _value: object

    @functools.cached_property
    def text(self):
        return str(self._value)


@attrs.define
class PrivateField:
    __module__ = "records"
    _value: object


def create_subclass_instance(base, *arguments):
    return type("Subclass", (base,), {})(*arguments)


def add_weight(value, weight):
    value.weight = weight
    return value


def create_frame_with_attrs(number):
    frame = pd.DataFrame({"a": [1]})
    frame.attrs["weight"] = number
    return frame


def create_attribute_cycle(number):
    example = Example(0)
    return add_weight(example, [example, example, number])


def nest_value(value, depth):
    for _ in range(depth):
        value = [value]
    return value


def open_truncated_image(number):
    return Image.open(io.BytesIO(open_image(number).fp.getvalue()[:-20]))


def compute_digest(records, ids=(0,)):
    return compute_batch_digest(Batch(0, 0, np.array(ids), records))


def create_cycle(number):
    items = [number]
    items += [items, {"parent": items}]
    return items


def open_image(number):
    file = io.BytesIO()
    Image.new("RGB", (64, 64), (100 * number, 0, 0)).save(file, "JPEG")
    return Image.open(file)


FACTORIES = {
    "json": lambda n: [{"text": "a", "labels": [n, None, 0.5]}],
    "large_integer": lambda n: [Example({"hash": n << 20000})],
    "surrogate": lambda n: ["\ud800" * n],
    "mixed_keys": lambda n: {1: n, "a": 2, (1, None): 3},
    "set": lambda n: [{"a", "b", "c", str(n)}, {"a", None, n}],
    "cycle": create_cycle,
    "subclass": lambda n: Label(n),
    "namedtuple": lambda n: collections.namedtuple("Pair", "x y")(n, object()),
    "deque": lambda n: collections.deque([types.SimpleNamespace(x=array.array("i", [n]))]),
    "strided_array": lambda n: np.full((4, 4), n).T[::2],
    "scalar": lambda n: np.float64(n),
    "long_double": lambda n: np.full(3, n, np.longdouble),
    "dates": lambda n: np.array([n], "datetime64[s]"),
    "object_array": lambda n: np.array([{"a": n}, None]),
    "string_array": lambda n: np.array([str(n) * 40], np.dtypes.StringDType()),
    "padded_array": lambda n: np.array([(1, n)], np.dtype("i1,i8", align=True)),
    "mask": lambda n: np.ma.masked_equal([1, 2], n),
    "tensor": lambda n: Example(torch.full((2, 3), float(n), requires_grad=True).T),
    "bool_tensor": lambda n: torch.tensor(n == 1),
    "bfloat16": lambda n: torch.tensor(n, dtype=torch.bfloat16),
    "conjugate": lambda n: torch.tensor([n * 1j]).conj(),
    "empty_tensor": lambda n: torch.empty(0, n),
    "sparse_tensor": lambda n: (n * torch.eye(3)).to_sparse(),
    "nested_tensor": lambda n: torch.nested.nested_tensor([[1], [2, n]], layout=torch.jagged),
    "meta_tensor": lambda n: [torch.empty(2, device="meta"), n],
    "encoding": lambda n: BatchEncoding({"input_ids": torch.tensor([[n]])}),
    "arrow_strings": lambda n: pa.table({"a": [str(n), None]}),
    "arrow_views": lambda n: pa.array([str(n), None], pa.string_view()),
    "arrow_nested": lambda n: pa.record_batch({"a": [[{"b": n}, None], None]}),
    "arrow_map": lambda n: pa.array([[("a", n)]], pa.map_(pa.string(), pa.int8())),
    "arrow_vectors": lambda n: pa.array([[1, n]], pa.list_(pa.float32(), 2)),
    "arrow_decimal": lambda n: pa.array([decimal.Decimal(n)]),
    "arrow_time": lambda n: pa.array([datetime.datetime(2000, 1, n)], pa.timestamp("ns")),
    "arrow_dictionary": lambda n: pa.array([str(n)]).dictionary_encode(),
    "image": lambda n: Image.new("L", (2, 2), n),
    "unloaded_image": open_image,
    "pandas": lambda n: pd.DataFrame({"a": [1], "b": [str(n)]}),
    "polars": lambda n: pl.DataFrame({"a": [1], "b": [str(n)]}),
    "scipy": lambda n: scipy.sparse.csr_matrix(n * np.eye(2)),
}
RELEASED_NAMES = FACTORIES.keys() - {"cycle", "namedtuple", "meta_tensor", "pandas"}
"""Version 0.2.0 covered these whole."""
FACTORIES |= {
    "instance": lambda n: Record({"label": n}),
    "instance_with_tensor": lambda n: Record(torch.tensor([n])),
    "instance_with_image": lambda n: Record(open_image(n)),
    "instance_in_cycle": lambda n: Record(np.array([create_cycle(n), None], object)),
    "fraction": lambda n: fractions.Fraction(n, 7),
    "path": lambda n: pathlib.PurePath(str(n)),
    "buffer": lambda n: io.BytesIO(bytes([n])),
    "depth_20000": lambda n: nest_value(n, 20_000),
    "truncated_image": open_truncated_image,
    "private_field": CachingExample,
}
OMITTED_BY_RELEASE = {
    "frame_index": lambda n: pd.DataFrame({"a": [1]}, index=[n]),
    "frame_multi_index": lambda n: pd.DataFrame({"a": [1]}, pd.MultiIndex.from_tuples([(0, n)])),
    "frame_attrs": create_frame_with_attrs,
    "series_index": lambda n: pd.Series([1], index=[str(n)]),
    "series_name": lambda n: pd.Series([1], name=n),
    "categories": lambda n: pd.DataFrame({"a": pd.Categorical([0], [n, 0])}),
    "dataclass_attribute": lambda n: [{"a": add_weight(Example(0), torch.tensor(n))}],
    "attribute_cycle": create_attribute_cycle,
    "attribute_in_array": lambda n: np.array([add_weight(Example(0), n)]),
    "attribute_in_dataclass": lambda n: Example(collections.deque([add_weight(Example(0), n)])),
    "attribute_in_struct": lambda n: msgspec.defstruct("Row", ["a"])(add_weight(Example(0), n)),
    "attrs_private_field": PrivateField,
    "array_attribute": lambda n: add_weight(create_subclass_instance(np.ndarray, 0), n),
    "tensor_attribute": lambda n: add_weight(create_subclass_instance(torch.Tensor, [1.0]), n),
} | {
    f"{base.__name__}_attribute": lambda n, base=base: add_weight(create_subclass_instance(base), n)
    for base in (dict, list, tuple, set, str, collections.OrderedDict, collections.UserDict)
}
FACTORIES |= OMITTED_BY_RELEASE


@pytest.mark.parametrize("name", FACTORIES)
def test_digest_depends_on_the_contents(name):
    create = FACTORIES[name]
    assert compute_digest(create(1)) == compute_digest(create(1)) != compute_digest(create(2))


def test_digests_are_equal_in_another_process():
    environment = {**os.environ, "PYTHONHASHSEED": "7"}
    output = subprocess.check_output([sys.executable, __file__], env=environment, text=True)
    assert output.split() == [str(compute_digest(create(1))) for create in FACTORIES.values()]


@pytest.mark.parametrize("name", sorted(RELEASED_NAMES))
def test_digest_of_a_known_type_is_the_released_one(name):
    batch = Batch(0, 0, np.arange(1), FACTORIES[name](1))
    assert compute_batch_digest(batch) == compute_released_batch_digest(batch)


def test_released_digest_is_the_one_that_the_release_computed():
    records = [create(1) for create in (FACTORIES["pandas"], *OMITTED_BY_RELEASE.values())]
    assert compute_released_batch_digest(Batch(0, 0, np.arange(1), records)) == 3753686964730485163


def test_cached_property_keeps_the_digest():
    example = CachingExample(1)
    assert example.text and compute_digest(example) == compute_digest(CachingExample(1))


def test_digest_of_an_instance_covers_exactly_the_elements_of_its_views(tmp_path):
    np.save(path := tmp_path / "rows.npy", np.array([[1], [2], [1]]))
    for rows in (np.load(path, mmap_mode="r"), torch.tensor(np.load(path))):
        first, second, third = (compute_digest(Record(row)) for row in rows)
        assert first == third != second


def test_value_that_exposes_no_contents_is_named_once(caplog):
    for _ in range(2):
        compute_digest([Record(zlib.compressobj()), Record(1)])
    records = [record for record in caplog.records if record.threadName == "MainThread"]
    assert [record.args for record in records] == [("zlib.Compress",)]


def test_digest_covers_ids_and_values_that_are_no_batch():
    assert compute_digest(None, [1]) != compute_digest(None, [2])
    assert compute_batch_digest(1) != compute_batch_digest(2)


def test_digest_leaves_the_batch_unchanged():
    iterator, image, tensor = iter([1, 2]), open_image(1), torch.zeros(2)
    batch = Batch(0, 0, np.arange(3), [iterator, image, tensor])
    compute_batch_digest(batch)
    assert not batch.was_read
    assert list(iterator) == [1, 2]
    assert len(tensor.resize_(100)) == 100
    image.draft("RGB", (8, 8))
    assert image.copy().size == (8, 8)


def test_loading_an_image_keeps_its_digest():
    assert compute_digest(open_image(1)) == compute_digest(open_image(1).copy())


def test_deep_nesting_does_not_raise():
    records = []
    for _ in range(20_000):
        records = [records]
    assert compute_digest([1, records]) != compute_digest([2, records])


ROW = st.fixed_dictionaries(
    {"text": st.none() | st.text("ab"), "tokens": st.none() | st.lists(st.integers(0, 9))}
)


@settings(derandomize=True, deadline=None, max_examples=50)
@given(st.lists(st.none() | ROW, max_size=8), st.integers(0, 8))
def test_arrow_digest_ignores_chunks_and_offsets(rows, split_index):
    row_type = pa.struct({"text": pa.string(), "tokens": pa.list_(pa.int32())})
    sliced = pa.array([{"text": "c", "tokens": [1]}, *rows], row_type)[1:]
    chunked = pa.chunked_array([sliced[:split_index], sliced[split_index:]])
    expected = compute_digest(pa.table({"row": pa.array(rows, row_type)}))
    assert compute_digest(pa.table({"row": chunked})) == expected


if __name__ == "__main__":
    print(*(compute_digest(create(1)) for create in FACTORIES.values()))


def test_digest_of_a_tensor_without_memory_depends_on_the_tensor_that_it_wraps():
    functional = pytest.importorskip("torch.distributed._functional_collectives")
    wrapped = functional.AsyncCollectiveTensor(torch.arange(64.0))
    assert compute_batch_digest(wrapped) == compute_batch_digest(torch.arange(64.0))
