# Two exports to one destination mixed their checkpoints

**Found by** the tester of guards, a model. Both exited 0, with the manifest of one step and the tensors of another.

**Cause.** Each listed the destination once, and both used the same `.partial` names.

**Fix.** `export` in all formats, `archive` and `logs --copy-to` hold a [claim](../destination-claims.md), and check again that the destination is
empty.

**Test.** `tests/cluster/tools/test_destination_claims.py`.

**Cost.** See the [claim](../destination-claims.md).
