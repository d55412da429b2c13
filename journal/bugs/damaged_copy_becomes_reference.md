# One machine's damaged copy of a shard became the reference

- **Found by** the tester of the client's known issues, a model.
- **Symptom.** A flipped bit on the scanning machine was applied with exit code 0, or failed the machines that had
  intact copies.
- **Cause.** Each file was scanned on one machine, and only names and sizes were compared.
- **Fix.** Ranks whose listings have equal versions share a copy. If there are several copies, each file is scanned
  again in another one. On a difference every rank scans that file, and those that differ from most copies get a
  `DataError`. A tie fails the job and names both ranks. An index that a rank has built alone has a marker
  file in the cache, and another copy is scanned before a group adopts it. The launch's list then has the damaged digest
  already, so the job needs a new launch after the repair.
- **Test.** `tests/unit/data/test_file_lists.py::test_damaged_copy_never_becomes_the_reference` and the two tests after it. With a spare added, the script passes, also with `--small`. Without one the job waits for a spare.
- **Cost.** The first scan reads twice as much if the machines have separate copies (counted by a test, not timed). A
  shared disk or store is read once.
