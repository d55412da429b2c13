# `--accept-bare-majority` never expired in a standby

**Found by** the control plane tester, a model. Long after a resume with the option, a standby elected itself with one old disk image. The committed step fell from 197 to 111.

**Cause.** Only a process that committed cleared the option. Restarted and appointed coordinators got it again from their launcher. A leader that wrote no further record kept it too.

**Fix.** A coordinator drops it when it hears a leader with a quorum, or a confirmed node of its own launcher. The launcher drops it when it binds its nodes
to the job. The leader checks for an ordinary quorum in every tick. The same evidence ends `--create`, which a first host kept after it had joined as a standby.

A confirmed node of another launcher is no evidence: the option also serves a running job whose restarted voter cannot be confirmed.

**Cost.** If the only coordinator crashes between its first commit and the nodes' confirmation, the operator must pass the option again.

**Test.** `test_standby_elects_no_old_image_after_a_resume_with_a_bare_majority` and the next one, and `test_first_host_that_has_joined_as_a_standby_creates_no_job`, in `tests/simulation/test_stale_coordinator_scenarios.py`.
