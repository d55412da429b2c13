# A `Loader` ignored the overrides of a file dataset's subclass

- **Found by** the tester of the clients, a model.
- **Symptom.** A subclass of `JsonlDataset` with its own `read_records` gave the raw records.
- **Cause.** Every `FileDataset` was read through its windows, without the three public methods.
- **Fix.** From rules version 2, a dataset that overrides one of them is opened like a wrapper.
- **Test.** `tests/unit/data/test_wrappers.py::test_overrides_of_a_file_dataset_take_effect`. The script passes.
- **Cost.** None.
