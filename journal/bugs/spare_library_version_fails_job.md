# A spare with another version of a library ended the job

- **Found by** the tester of the input fixes, a model.
- **Symptom.** The job ran until its first failure. The recovery then exited 1, because no spare had the checkpoint's version.
- **Cause.** Only a restore compared these versions.
- **Fix.** The libraries that the job's files name are part of the launch's fingerprints. A machine with another version gets no
  rank, and the launch names it. A resume prefers the checkpoint's versions if enough machines have them, and otherwise those of
  most machines.
- **Trap.** The reference digests of stored checkpoints cover the fingerprints. Assignments therefore omit the new ones, or a job of
  0.4.0 would count as changed and lose its replay check.
- **Tests.** `test_machine_with_another_version_of_a_library_is_named_at_the_launch` and
  `test_spare_with_another_library_is_named_in_a_resumed_job`.
- **Indirect imports.** Each rank compares those with its snapshot, so one machine failed a resumed launch although a spare had the
  right version. Its agent now reports that error like a failed import for the rest of the launch, and the leader starts another
  generation while a usable spare is left. To compare them between machines would refuse clusters whose `certifi` differs.
  The test is `test_machine_whose_libraries_differ_from_the_checkpoint_gives_its_rank_to_a_spare`.
- **Cost.** A cluster without enough machines of one version no longer starts.
- **Late imports.** The fingerprint follows the `import` statements through the job's files that are not loaded yet, without running them. Only machines are
  compared by these libraries, so no resume needs another option. Searching whole packages was rejected: a stray file would exclude its machine.
  The test is `test_late_imports_are_followed_through_packages`.
- **Limit.** A library that only a file loaded by a computed name imports is still found in the recovery, which then moves the rank.
