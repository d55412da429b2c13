# A download of copies never left a slow holder

**Found by** the tester of client histories, a model. 0.5.0 has it too.

**Symptom.** With `--data-fragments 1` and one holder at 4 Mbit/s, a restore of 48 MB had not ended after 50 s, although two holders were fast.

**Cause.** A read was compared only with finished ones, once half of the data fragments had finished.

**Fix.** Until then, a read is postponed once if the whole download would get under 2 MB/s at its rate.

**Cost.** If the agent's own link is that slow, each parity fragment wastes a few chunks. A holder above that rate is still kept while no other read has finished.

**Test.** `test_download_of_a_copied_object_leaves_a_slow_holder` in `tests/unit/agent/test_fragment_repair.py`.
