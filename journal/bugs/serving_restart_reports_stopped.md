Status: open

# A serving machine that restarts with `--allow-change` reports `stopped` for a finished job

**Found by** the tester of the archive fixes, a model. The command exits 75, where release 0.3.0 exits 0. `status` is right.

**Cause.** [The fix for extensions](extension_exits_0_beside_serving_majority.md) takes each new command with that option for an extension.

**Why it is open.** A second extension through a settings file has the same command as this restart, so the launcher cannot tell them apart.
The earlier bug was worse: an extension that had run no step exited 0. No other fix was tried.

**Test.** `test_late_machine_with_the_options_of_the_finished_launch_reports_finished` is expected to fail.
