Status: open

# A serving machine that restarts with its target reports `stopped` for a finished job

**Found by** the tester of the archive fixes, a model. The command serves, but exits 75, where release 0.3.0 exits 0. `status` is right.

**Cause.** [The fix for extensions](extension_exits_0_beside_serving_majority.md) reports `finished` only to the launchers that took part.

**Why it is a limit.** An extension through a settings file has the same command as this restart, so the launcher cannot tell them apart.
Both also have the same directory, whose record names the finished launch, so storing the launcher's id there decides nothing. Only running the job's function would tell, and no rank
starts while the others serve. Exit code 0 would report an extension as done that has run no step, so the command keeps the answer that is never a false success.
A launch id from the operator would decide it, but is a new option that every such command would need. Restart the machine without the target.

**Test.** `test_late_machine_with_the_options_of_the_finished_launch_reports_finished` is expected to fail.
