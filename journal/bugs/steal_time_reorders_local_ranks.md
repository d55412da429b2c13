# Steal time reordered the ranks of a cluster on one host

**Found by** a fixer, a model, while the host stole a quarter of the CPU time. The only rank of a three-machine test ran on its second or third machine in 3 of 4 runs.
The steal time was not isolated from a worker that loaded late, which has the same effect.

**Cause.** Each agent averages `/proc/stat` from its own start. Agents on one kernel read the same counter, but a burst reaches their averages at different times.
A difference of 2% makes a machine "slow", which changes the order of the first assignment and the choice of a spare.
A job's results do not depend on that, but many tests expect rank N on machine N, so they could fail on a busy host.

**Fix.** An agent with a loopback address reports no steal time, because all its peers share its kernel.

**Test.** `test_agents_on_loopback_agree_although_one_started_after_a_burst`.

**Cost.** None. Containers of one host with other addresses still differ by this noise.
