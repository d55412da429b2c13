# A notice during an upload expired before the ranks had moved

**Found by** the developers, models, on 68 machines.

**Symptom.** The rest of an upload took 18 s of a notice of 30 s, and the held one did not finish.

**Cause.** An upload in progress always came first.

**Fix.** It is aborted if a signalled rank has sent less than half of its part after two more steps' time. A kill would discard it too. With slower steps it finishes first. See [the design](../repair-plan.md).

**Cost.** A notice that is shorter than one upload, but longer than the rest of that one, now returns the job to the previous checkpoint. An upload that is over half done still needs a notice of up to 1.5 uploads.

**Tests.** `test_notice_that_lasts_for_one_upload_suffices_during_another` in `tests/simulation/test_notice_scenarios.py`.
