# A failed `run` on a machine's `--dir` erased its failure domain

**Found by** the tester of guards, a model. The machine became a domain of its own, and the loss of its rack then lost committed parts.

**Cause.** Neither command checked which kind of job the directory held, and both rewrote `launch.json` first.

**Fix.** `run` and `node` refuse each other's directories before they write a file. The votes in the directory decide, because 0.5.0 may have replaced
`launch.json`.

**Test.** `tests/cluster/tools/test_refusals.py`, the first two commands.

**Cost.** None.
