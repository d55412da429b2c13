Status: open

# Containers on two machines survive the loss of only one container

**Found by** the tester of the operator tools' fixes, a model.

**Trigger.** Six `node` containers on two kernels, with default options. One container of each machine is lost with its directory.

**Symptom.** Parity 1; 4 of 24 objects are unreachable. 0.5.0, and the same containers on one kernel, have parity 2 and read everything.

**Cause.** `SharedKernels.update_domains` merges at two boot ids, because the parity counts as 1 before a record exists. Two domains leave no majority
after a machine's loss, so `redundancy` stays 0. To merge only from three kernels would keep the earlier parity. (With three machines, two containers
also lose data, as documented for three domains.)

**Test.** `tests/known_bugs/operations/two_containers_lose_data.py`, an expected failure. No fix has been tried.
