# A signalled command left an ended job without saying that its disk was needed

**Found by** an earlier review of notices, which listed it as a known issue, and for votes by the fleet tester, a model.

**Symptom.** A serving command whose data could not move, or whose vote was needed, printed only `finished` and exited 0. So did one that got SIGTERM while
the job's commands were exiting. A serving command also left at once if one poll found no quorum, as during a failover.

**Cause.** The wait for a served job's evacuation returned no result, and took every status without a quorum for the end of the serving.

**Fix.** Both waits use [one decision](../signalled-commands.md). The command names its `--dir` for whatever the leader still needs, and also if no leader has released it.
It exits 75 if the leader could not move its data.

**Not fixable.** Once the job has ended without `--keep-serving`, the receivers exit too, so no data can move. The command can only say so.

**Cost.** A serving command without a quorum exits up to three failure timeouts later, and a serving coordinator's machine 2 s later.

**Tests.** `tests/unit/launch/test_notice.py`.
