# Modules below a directory named `*-packages` counted as installed

**Found by** the operations tester, a model. An edited module resumed without a refusal.

**Cause.** Any path with `-packages/` counted as installed.

**Fix.** Only `site-packages` and `dist-packages` do. A stored job keeps its `code` value, and its new checkpoints log
these modules.

**Test.** `tests/cluster/acceptance/test_code_fingerprints.py`:
`test_code_covers_a_project_below_a_directory_named_packages`. The script holds.

**Cost.** None.
