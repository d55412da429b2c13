# A packed rank did not move back to a host name that was lost twice

- **Found by** the fleet tester, a model.
- **Symptom.** The replacement stayed idle for an hour.
- **Cause.** Moves excluded every machine name with two failures, also those of ended launchers.
- **Fix.** A packed rank moves to any spare that is not in quarantine. A move for speed counts only the failures of the machine's current launcher.
- **Test.** `test_packed_rank_moves_back_to_a_machine_name_that_was_lost_twice`.
- **Cost.** A machine that keeps failing after new commands costs one move each time.
