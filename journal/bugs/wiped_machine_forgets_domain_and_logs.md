# After a wipe, a machine kept neither its failure domain nor its logs

**Found by** the tester of the guards, a model. At the next resume the machine silently became a domain of its own, and `logs` lacked its rank for the rest of the launch.

**Cause.** `launch.json`, `created` and `logs/` were written once.

**Fix.** Each renewal of the lease writes a missing `launch.json` again, and `created` once a node of the directory holds the job again. An earlier `created` would keep an operator who
has emptied the directory from creating a new job in it. The agent creates `logs/` when it writes.

**Cost.** Two `stat` calls each second.

**Test.** `test_wiped_directory_gets_its_lease_and_launch_files_again` in `tests/unit/launch/test_directory_lease.py`, and `test_wiped_machine_keeps_its_failure_domain_and_logs` in `tests/cluster/acceptance/test_job_identity.py`.
