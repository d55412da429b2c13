# Extension columns of different element types were cast

- **Found by** the data tester, a model.
- **Symptom.** An `Array2D` of float64 was applied as the first shard's float32.
- **Cause.** Schemas were compared for one shard of each `str(type)`, which omits a Python extension type's parameters.
- **Fix.** From rules version 2, the description has each extension type's storage type and serialized parameters, at
  any depth, for Arrow and Parquet.
- **Test.** `tests/unit/data/test_arrow_headers.py::test_extension_types_with_other_storage_are_refused`. The script
  passes.
- **Cost.** None.
