"""A loader may hold an open HDF5 dataset. The tests do not depend on h5py, so they use a fake."""

import itertools
from types import SimpleNamespace

import pytest

for name in ("torch", "torchdata", "datasets", "webdataset"):
    pytest.importorskip(name)

from tests.cluster.pytorch.loader_runs import read_with_resumes  # noqa: E402

HANDLES = itertools.count()


class Dataset:
    """Like h5py's, it has a handle that differs in each process, and a cache that a read fills."""

    __module__ = "h5py._hl.dataset"
    file, name = SimpleNamespace(filename="data.h5"), "/records"

    def __init__(self):
        self._id, self._cache_props = next(HANDLES), {}

    def __getstate__(self):
        raise TypeError("h5py objects cannot be pickled")

    def __getitem__(self, index):
        self._cache_props["shape"] = (50,)
        return index


class Records:
    def __init__(self):
        self.column, self.columns = Dataset(), {"labels": Dataset()}

    def __len__(self):
        return 50

    def __getitem__(self, index):
        return self.columns["labels"][self.column[index]]


def test_loader_with_an_open_hdf5_dataset_resumes():
    def create_options():
        return {"dataset": Records()}

    assert read_with_resumes(create_options, [17, 44]) == read_with_resumes(create_options, [])
