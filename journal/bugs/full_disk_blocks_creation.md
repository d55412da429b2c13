# One full disk blocked `--create`

**Found by** the core tester, a model. Four healthy nodes waited for ever, with `--storage-nodes 3`.

**Cause.** Every reporting node was a founder, and creation needs all founders.

**Fix.** Only healthy nodes are founders, and the status names the others' errors.

**Test.** `test_disk_that_cannot_be_written_does_not_block_the_creation` in `tests/simulation/test_creation_scenarios.py`.
The script holds.

**Cost.** The first attempt, which finds the error, takes one failure timeout.
