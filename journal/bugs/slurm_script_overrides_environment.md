# The Slurm script replaced the job's `RESULT_FILE`

**Found by** the operations tester, a model. On a real Slurm, the job wrote its result to the script's exit-code file, which
the script then deleted.

**Cause.** The script exported `RESULT_FILE`, `RUN_DIRECTORY` and `HOSTS`.

**Fix.** Its variables have a prefix, and reach the tasks through `declare -p` in place of the environment.

**Test.** `test_job_keeps_its_own_environment_variables` in `tests/cluster/tools/test_slurm_script.py`. The tester's script
holds.

**Cost.** None.
