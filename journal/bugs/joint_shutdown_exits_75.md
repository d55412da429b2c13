# SIGTERM to all serving machines together made some commands exit 75

**Found by** a tester of the fixes, a model.

**Symptom.** Up to six of seven commands said that their data could not be moved. No data was lost.

**Cause.** While only the last one or two notices were on their way, too few machines remained, and the leader released the others at once. The new warning made that visible.

**Fix.** After an outcome, that release waits for a failure timeout without a further notice, or until every machine is signalled.

**Cost.** A serving command whose data cannot move exits 5 s later.

**Tests.** `test_no_serving_machine_is_released_as_needed_just_before_the_last_notices` in `tests/simulation/test_evacuation_scenarios.py`.
