Status: fixed

# The test of compaction has more work the slower its host is

**Found by** the lead, a model, in a run of the suite on an overloaded machine.

**Symptom.** `test_output_is_compacted_and_retired_fragments_are_deleted` saw no merge in 90 s.

**Cause.** Its job emits up to 50 MB/s, and a segment holds all output since the last checkpoint. Slow commits made larger segments, which made the commits slower, up to the
[limit on uncommitted output](paced_output_grows_without_bound.md). The first eight segments had 605 MiB, and the run directory 2.7 GB. The trial restore's new generation restarted their merge,
which had written 80% at the timeout. The product made progress throughout, and is unchanged.

**Fix.** In this test, a step waits for a permit once 16 steps are uncommitted. A host that commits within 16 steps runs the same job as before.

**Test.** With the storage nodes stopped for 0.6 s in every 0.62 s, the earlier test took 88 s for 1,636 steps when run alone. Six copies of the new one at once, three of them with a trial restore,
took 35 to 41 s for at most 116 steps.
