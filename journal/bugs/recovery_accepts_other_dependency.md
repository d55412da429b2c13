Status: fixed

# A recovery accepted another version of an indirect library

- **Found by** the auditor of the manual, a model. The manual admitted it, and the known issues omitted it.
- **Symptom.** Every tenth step used a library that only another library imports. That was upgraded, and the worker died. The job emitted
  `1 101` instead of `1 2`, and exited 0. The replay check saw only steps that did not use it.
- **Cause.** Recoveries [skipped these versions on purpose](library_change_not_compared.md), so that a spare's other `certifi` could not end a job.
- **Fix.** A recovery compares them like the libraries of late imports: the error moves the rank. A command with `--allow-change dependencies`, or with
  the library's name, keeps the earlier behaviour. That consent does not expire at the first commit, or a fleet with unequal images would have no remedy.
- **Result.** Four machines ran a job, the only spare had another version, and one machine was killed. The spare failed four times, an extra agent took
  the rank, and the output was right. That recovery took 7.1 s, against 0.8 s with the option (one run each).
- **Tests.** `test_recovery_moves_a_rank_whose_machine_has_another_dependency` and the test after it. They replace
  `test_recovery_does_not_compare_the_dependencies_of_libraries`.
- **Cost.** A machine with another version is a bad machine for that rank, also if the library cannot affect the result. The job fails if the error follows the rank,
  as when the only machine with the rank's version is lost.
- **Limit.** Ranks are not compared with each other, so a job may begin on unequal machines. Its resumes then keep each rank's version.
