# A launch that lacked an agent did not complete an abandoned copy

**Found by** the tester of [an archive fix](served_job_waits_for_archive.md), a model.

**Cause.** That fix kept `archive.is_final` until the ranks were assigned, also after a failed copy.

**Fix.** A failed copy is reopened as soon as the launch has an agent.

**Test.** `test_launch_that_lacks_an_agent_completes_an_abandoned_archive`. The tester's script holds.
