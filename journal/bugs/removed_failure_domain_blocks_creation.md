# Removing a mistaken `--failure-domain` did not let `--create` proceed

**Found by** the tester of the serving fixes, a model. All machines had the same domain, and still waited for a second one after a restart without the option.

**Cause.** A regression of [serving_forgets_failure_domains](serving_forgets_failure_domains.md): the stored value applied to a directory that had never held a job.

**Fix.** It applies only if the directory has the `created` file.

**Test.** `test_domain_of_a_command_that_joined_no_job_is_discarded`. The tester's script passes.

**Cost.** A machine that ended before it could write `created` needs the option again.
