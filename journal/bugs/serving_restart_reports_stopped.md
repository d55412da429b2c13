Status: open

# A serving machine that restarts with its target reports `stopped` for a finished job

**Found by** the tester of the archive fixes, a model. The command serves, but exits 75, where release 0.3.0 exits 0. `status` is right.

**Cause.** [The fix for extensions](extension_exits_0_beside_serving_majority.md) reports `finished` only to the launchers that took part.

**Why it is a limit.** An extension through a settings file has the same command as this restart, so the launcher cannot tell them apart.
Restart the machine without the target.

**Test.** `test_late_machine_with_the_options_of_the_finished_launch_reports_finished` is expected to fail.
