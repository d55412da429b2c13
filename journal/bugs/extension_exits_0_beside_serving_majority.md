# An extension beside a serving majority exited 0 without a step

- **Found by** the author of the fix for [a serving minority](extension_exits_0_beside_serving_machine.md), a model.
- **Cause.** While a majority of the voters serve a finished job, each new command gets its outcome.
- **What failed.** Release 0.4.0 took `--allow-change` and `--continue-after` as signs of an extension. A step count from a file
  or the environment changes neither the command nor a fingerprint.
- **Fix.** The outcome names the launchers that reached it, also after a later launch has kept it. Any other command with a
  target exits 75. The Slurm script does not let such a late task replace another task's exit code 0. Its first version
  still requeued the finished job if the late task exited first. After a finish, only the last task to exit may now requeue.
- **Test.** `test_extension_beside_a_serving_majority_exits_75`, which also follows the advice.
- **Cost.** A machine that starts after the job has finished exits 75 too, and so does
  [a serving machine that restarts](serving_restart_reports_stopped.md).
