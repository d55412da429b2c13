# A node behind a broken relay never got the control record

**Found by** a tester, a model, and reproduced in the simulator. Of 36 storage nodes, 17 had slow disks and could be reached by
the leader but not by other storage nodes. Some of them got no record while the job kept committing.

**Cause.** With more than 16 recipients, the first transmission of a record goes through relays, and only a retry is direct.
Each write restarted the retry interval, so writes in quicker succession prevented every retry.

**Fix.** A write restarts a node's interval only if that node has accepted a record since the interval began.

**Test.** `test_lagging_nodes_that_no_relay_reaches_get_the_record_from_the_leader` in
`tests/simulation/test_lagging_node_scenarios.py`.

**Cost.** A node without progress gets one more whole record in each retry interval.
