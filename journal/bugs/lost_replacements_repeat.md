# A repair of single fragments repeated after each crash or cancellation

**Found by** a tester, a model, by reading. A developer, a model, reproduced it in the simulator.

**Symptom.** A replacement that crashed its agent went to the next agent without end, and each crash of a rank's agent cost a recovery. A cancelled one left its fragments on its targets. `replaced_count` omits those, and no node deletes a fragment of a live key.

**Cause.** Only an error from a live agent led to a whole rewrite, and the next generation forgot even that.

**Fix.** The leader counts each replacement that ends without a commit, across generations. After two, the object gets a new key, which deletes every fragment of the old one. So under one leader, an object keeps the uncounted fragments of at most two tasks.

**Cost.** A whole rewrite after two interruptions. A new leader counts from 0.

**Rejected.** A node could delete the fragments of a resolved task. But the next task writes the same name to the same node, and a node that lags could delete that file after its read-back.

**Test.** `test_replacement_that_crashes_its_agents_gives_way_to_a_whole_rewrite` and `test_cancelled_replacements_leave_no_fragments_without_a_limit` in `tests/simulation/test_fragment_repair_scenarios.py`.
