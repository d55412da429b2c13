# Two live copies of one directory voted as one node

**Found by** the storage tester, a model, as a lead. In the simulator, a machine that started from an image of a running one was confirmed under
the same node id. Either disk could then acknowledge a record or a fragment that the other lacked. It was not reproduced on real processes.

**Cause.** The registry kept the latest report of each node id, whichever process sent it.

**Fix.** Of two live processes with one id, a coordinator uses the one that the record names, or else the first. It ignores the other, and `status`
names it.

**Test.** `test_second_machine_with_the_same_disk_image_is_ignored` in `tests/simulation/test_copied_disk_scenarios.py`.

**Cost.** A disk that moves to another host joins only once its old process has timed out.

An original that is cut off while its clone starts is the subject of replaced_original_loses_commits.md.
