# Another program's shard counted as the worker's own

**Found by** a tester, a model. A step wrote `1.jsonl` beside the job's code, while another program added `data/1.jsonl`. The step's wildcard
was refused, although a launch ignores such a shard.

**Cause.** The [events of fanotify](rewritten_dataset_omits_new_shards.md) were compared by the entry's name alone.

**Fix.** They are also compared by the directory's handle. Where `name_to_handle_at` fails, the name still decides.

**Test.** `test_step_ignores_a_shard_whose_name_it_has_written_elsewhere`.
