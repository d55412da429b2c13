# After the upgrade, a job with several commands on two hosts could not commit

**Found by** the cluster tester, a model, as a regression of the fix in two_commands_on_one_host.md. It showed `checkpoints
need 3 failure domains, and 2 are up`.

**Cause.** Release 0.3.0 had counted six domains and stored a parity of 2, which never falls.

**Fix.** The first write to a record of an earlier format resets the parity if its voters share fewer than five hosts and use
the default domain. The message names `--failure-domain`.

**Test.** `tests/unit/coordinator/test_stored_parity.py`. The script holds.

**Cost.** New objects of such a job have one parity fragment, as a new job's do. A job on a single host still needs
`--failure-domain`.
