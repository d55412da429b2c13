# A second `init_process_group` made the job recover without end

- **Found by** the library tester, a model.
- **Symptom.** A link failure every 5 s.
- **Cause.** PyTorch reuses its group names after `destroy_process_group`. A slower rank's earlier group got the new connection, and refused
  it.
- **Fix.** A group's exchange name is the digest of its members and the number of such groups that the process has created.
  `destroy_process_group` now releases the sockets and threads. Gloo's group still works after that, so a later call connects again. Closing
  at garbage collection was rejected, because a finalizer may run while its thread holds the executor's lock.
- **Test.** `test_each_phase_may_create_and_destroy_the_process_group` in `tests/cluster/pytorch/test_collective_table.py`.
- **Cost.** None.
