Status: closed, except for a shell script that compares the value as text

# Work under `LOCAL_RANK == 0` ran on only one machine

**Found by** the tester of known issues, a model. Two of three machines read a stale file, and the job exited 0.

**Cause.** `LOCAL_RANK` is the rank, as under `torchrun --standalone`.

**No value is right.** Take three machines with one rank each. A job that refreshes a file on each machine needs 0, 0 and 0.
A job that uses the variable as its seed or share, which 0.3.0 documents, needs 0, 1 and 2, also after a rank has moved. Both
read it with the same line, and `int()` discards any marker on the string, so the use cannot be observed.

**Fix.** Under `stepmark node` with several workers, a read by any code is refused until `--accept-global-local-rank` accepts its
meaning. The record fixes that option for the launch, so a spare cannot differ. Refusing only the job's own reads would leave
Accelerate's `is_local_main_process` wrong. Copies of the whole environment are allowed.

**Cost.** Scripts that read it only to print once, and all jobs with Accelerate, need the option. Reads by a spawned process, another
program or C code are not seen.

**Tests.** `tests/cluster/acceptance/test_local_rank.py` and `tests/unit/worker/test_rank_variables.py`.

## After 0.5.0

Without the option, the variable's value is `needs --accept-global-local-rank`. A child that parses it fails with that text. A shell script
that compares it as text with 0 now takes that branch on no machine instead of one.

**Test.** `test_another_program_cannot_read_a_forbidden_local_rank`.

**Tried for the shell script.** [An experiment](../experiments/shell_local_rank.py) searches each program's arguments and scripts for the variable before it starts. It refused 1 of 4 wrong
scripts, and missed a sourced file, a nested script and `printenv`. It also refused both correct ones, and its audit hook makes `id()` take 269 ns instead of 38. No value helps either: a comparison of
texts never fails, and 0 on each machine would give ranks the same seed. `test_shell_guard_runs_on_the_only_rank_of_a_machine_or_fails` is the expected failure.
