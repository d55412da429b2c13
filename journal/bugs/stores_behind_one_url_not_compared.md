# A shard that one mirror lacked was left out

- **Found by** the tester of the client's known issues, a model.
- **Symptom.** Rank 0's store had three of four shards, and the job applied 1,500 of 2,000 records.
- **Cause.** One rank listed each URL, although an endpoint, DNS or credentials can give each machine another store.
- **Fix.** Every rank lists, as for local files. The special case is deleted.
- **Test.** `tests/unit/data/test_file_lists.py::test_each_rank_lists_a_url`. The script passes.
- **Cost.** One listing for each rank at a launch: 10,240 requests for 512 ranks and 20,000 shards (computed).
