# SIGTERM to all machines tried to evacuate onto machines that had just been lost

**Found by** the fleet tester, a model.

**Symptom.** One second after the loss of three of twelve machines, the others got SIGTERM. The commit came after 16 s instead of 1 s.

**Cause.** Every node that had exited in the last 15 s counted as remaining.

**Fix.** It counts only while its machine has another live process. During a notice, the manifests' storage set keeps no absent node. See [the design](../repair-plan.md).

**Cost.** None.

**Tests.** `test_sigterm_to_all_machines_commits_at_once_after_a_loss` in `tests/simulation/test_evacuation_scenarios.py`.
