# One broken link between two machines costs a recovery for each pair of their agents

**Found by** the history tester, a model. With 8 workers on three machines with `--agents 4`, one cut link caused up to 6 failures of at least 10 s
each. No data is lost. 0.3.0 has it too.

**Cause.** The leader recorded the link as two process ids, so it swapped ranks among the agents of the same two machines.

**Fix.** It also records the two machines, and both the assignment and the moves of slow ranks avoid that link. The link of the agents remains, and
has priority if the job cannot do without the link of the machines.

**Tests.** `test_link_between_machines_costs_one_failure` and `test_hypercube_avoids_a_link_between_machines_without_spares`.

**Cost.** One failed connection can move all ranks of a machine, which then download their parts. If the link is unavoidable, an assignment of 512
ranks on two machines takes 0.2 s instead of 3 ms. The reordering is still a local search, so it may take several recoveries if spares are lacking.
