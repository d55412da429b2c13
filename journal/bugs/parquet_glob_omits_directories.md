# A pattern omitted the directories that it matched

- **Found by** the data tester, a model.
- **Symptom.** `ParquetDataset("data/*.parquet")` read 200 of 600 records when one match was a file and two were Spark's
  directories.
- **Cause.** Directories were expanded only if the pattern matched no file, and otherwise dropped.
- **Fix.** The expansion of a pattern also returns the matched directories. Parquet and Arrow read them. For every
  format, a matched directory that has files, none of which is a shard, is refused by name. Jobs of rules version 1 keep
  their list and log the omitted files.
- **Test.** `tests/unit/data/test_directories.py`, and `tests/fixtures/test_stored_rules.py` for a run of 0.3.0. The
  script passes.
- **Cost.** A pattern such as `data/*` beside an unrelated subdirectory is now refused in a new job.
