Status: open for text, or a large or shared object, that a condition binds, and that no step reads within the trial's 30 steps.

# A late change fails the first real recovery

**Found by** a tester of the known client reports, a model. Programs passed the trial restore, and then bound a new
local, assigned a SciPy distribution or registered a hook.

**Cause.** A checkpoint cannot hold these, and whether a resumed step needs them is unknown at the snapshot.

**Rejected.** Refusing a new local would refuse every step's temporaries, and refusing a placeholder every cached
activation. A warning at the snapshot was no fix.

**Fix.** A snapshot lists the changed hooks, the attributes with placeholders and the steps' locals that it or an earlier one
omits. If the list has grown since the restore, the leader repeats the trial restore. The list only grows, so a value that comes and
goes causes one trial. Without any kill, all three programs now fail in that trial.

**Test.** `tests/unit/state/test_omissions.py`, `test_snapshot_with_a_new_omission_repeats_the_trial_once` in the simulator, and
`test_late_local_fails_a_further_trial_...` in `tests/cluster/acceptance/test_lost_variables.py`.

**Cost.** One more trial for each phase that binds a new local, such as the first validation.

**Second fix.** The bytecode shows which locals a later step may read. A number among them is restored, and a local that only later steps can read is named
at its first snapshot. [Unverified variables](../unverified-variables.md) says why the others are not. `tests/unit/state/test_step_locals.py` tests both, and
`test_array_that_a_later_step_reads_is_kept_or_named` in `test_known_issues.py` is expected to fail.

**Third fix.** A snapshot also keeps up to 1,024 numbers and 64 KiB of arrays and tensors in such a local, if the reference counts show that nothing else uses
them or their memory. A copy is then exact. Text is left out, because it may be a secret. `tests/unit/state/test_step_values.py` tests both sides, and the
expected failure now has a larger array.

**Rejected.** Replacing the other locals by placeholders after each snapshot would fail the first read without any recovery. But the checkpoints before that
read have committed by then, and jobs without failures would be refused.

**More trials.** Only a restore shows that `load_state_dict` omits an attribute, that code before the first batch resets it to its initial number, or that
the code between phases computes another value. The Trainer and Lightning bind no local of the job in an evaluation. So the list also has each changed
attribute, each metric's name and the phase. Digits are dropped, so that numbered layers cause one trial. `test_omissions.py` tests each.
