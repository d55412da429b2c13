# A requeue with `--accept-lost-output` accepted a second loss

- **Found by** a tester, a model. The repeated command committed after another rank's output had been deleted too.
- **Cause.** The option turned off the check of all committed output, and every later launch needed it.
- **Fix.** The launch's first commit records the keys of the unreadable segments, and the option then expires. Later commits
  skip only those. The Slurm script drops the option in a requeue.
- **Rejected.** Recording byte ranges. A rollback writes the same range again, and would inherit the acceptance. A key ends with
  its object, also after a repair or a merge.
- **Tests.** `test_second_loss_fails_the_job_until_it_is_accepted` and `test_accepted_loss_needs_no_option_in_the_next_launch`.
- **Cost.** A loss that is found after that commit fails the job, and needs another launch with the option. Output on machines
  that are only absent at that commit counts as accepted too.
