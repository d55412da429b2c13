# A notice moved no data if the launch had failed during a restore

**Found by** seed 53,005,090 of the simulator. A rank refused a resize just after a storage node's machine got SIGTERM.

**Cause.** The outcome waited for the evacuation. The evacuation's rewrites waited for the restores that read their sources, which
had failed and would never end. The machine lost its disk with its fragments on it, or the status stayed `running`.

**Fix.** Once the leader has decided an outcome, no restore protects an object from a rewrite.

**Test.** `test_notice_moves_the_data_after_a_rank_has_refused_the_resize` in `tests/simulation/test_resize_scenarios.py`.

**Cost.** None: the ranks of that launch run no further step.
