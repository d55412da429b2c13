# Objects that refer to each other stopped the job at its first snapshot

**Found by** the worker tester, a model. 50 agents with 6 neighbours each never committed.

**Cause.** The digests, the export and the merge of settings each expanded every key path.

**Fix.** In digest version 2, a value with over 100,000 key paths is one leaf with a memoized digest. The count does not
depend on sharing, which `load_state_dict` may change. An export then writes each shared container once, and the merge
converts it once. Deeply shared tuples still expand.

**Test.** `test_digest_of_shared_objects_has_few_paths_and_covers_all_of_them` in `tests/unit/state/test_exact_values.py`.
The script holds.

**Cost.** A replay failure inside such a value names the value, and not the entry.
