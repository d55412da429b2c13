# `stop` exited 0 inside a partition while the job kept committing

**Found by** the history tester, a model. A machine with `--keep-serving` was cut off after a stop, and the others
resumed the job. On that machine, `stop` printed the earlier outcome and exited 0.

**Cause.** A coordinator without a quorum reports its launch's outcome, and `stop` accepted any final state.
`checkpoint` and `output --follow` trusted the same reply.

**Fix.** `stop` accepts `stopped` or `finished` only with a quorum, from local files, or after a reply in which the
job had not ended. Otherwise it repeats its request until `--timeout`. The last case is needed because the machines
exit after a stop, so the quorum may be gone at the next poll. `checkpoint` also waits for a quorum, and
`output --follow` gets its first record, which needs one, before its first status.

**Limit.** The last case was wrong: see [stop_succeeds_after_pause.md](stop_succeeds_after_pause.md).

**Test.** `test_earlier_outcome_without_a_quorum_leaves_the_command_pending` and
`test_stop_is_repeated_until_the_partition_ends` in `tests/unit/cli/test_repeated_commands.py`, and
`test_follower_ignores_an_outcome_from_before_its_first_quorum`. The tester's script passes.

**Cost.** `stop` exits 1 if the job had already ended and only a minority of its machines still answers.
