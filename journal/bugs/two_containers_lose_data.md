# Containers on two machines survived fewer losses than before

- **Found by** the tester of the control plane's fixes, a model. It is a regression that no release had.
- **Symptom.** Six containers on two kernels got a parity of 1. The loss of one container on each lost objects.
- **Cause.** [Merging the containers of a kernel](two_commands_on_one_host.md) gave two domains, which survive the loss of neither.
- **Fix.** Domains are merged only from three kernels.
- **Test.** The case `two machines` of `test_hosts_stay_separate_domains` in `tests/simulation/test_container_scenarios.py`.
- **Cost.** On two machines, `redundancy` counts containers, as on one.
