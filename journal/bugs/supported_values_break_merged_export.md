# A `torch.Size` or a namedtuple prevented a DCP export

**Found by** the tester of the operator's tools, a model. The first also broke `load_state(merge=True)`.

**Cause.** Merging rebuilt every tuple, which `torch.Size` forbids. A namedtuple was pickled with the name of the job's class.

**Fix.** Only a tuple with a shard is rebuilt. The export has plain tuples, so that it loads without the job's code.

**Test.** `tests/cluster/tools/test_exported_values.py`.

**Cost.** None.
