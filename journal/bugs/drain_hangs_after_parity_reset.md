# `drain` never ended after `parity_count` had been reset to 1

**Found by** the operator tester, a model. The first launch with a record of 0.3.0 may lower `parity_count`, for example
if `--failure-domain` is left out.

**Cause.** Stored objects still had two parity fragments. Without the draining machine they had the redundancy that the
record asks for, so no repair moved them, while the drain waited for their fragments.

**Fix.** An object is also stored again if one of its holders is draining, has a disk error or has been absent for 3 T.

**Test.** `test_drain_moves_objects_with_more_parity_than_the_record` in `tests/simulation/test_drain_scenarios.py`.

**Cost.** Such an object is stored again after the loss of one holder instead of two.
