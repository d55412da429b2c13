# A loader with an open HDF5 object could not resume

**Found by** the client tester, a model.

**Symptom.** The first recovery raised a `MismatchError` that named the dataset's `h5py.Dataset`. A `File` or `Group` that the
first read opens had the same effect.

**Cause.** The digest covered h5py's fields. A read fills a cache in them, so the variable counted as changed, and they hold
addresses, which no other process reproduces.

**Fix.** In a loader, these objects count by their file name and their path in the file.

**Test.** `tests/cluster/pytorch/test_loader_hdf5.py`, with a fake class. h5py itself was checked by hand.

**Cost.** None.
