# `output` mixed two histories

**Found by** the archive tester, a model. A blocked reader continued at the same offset after a rollback and a resume.

**Cause.** `Job.read` took any other record for a newer one.

**Fix.** `reader/history.py` accepts a record only with the same job id, an including version vector, and no rollback behind
the step that is read. Archives now keep `rollbacks`. The first version also refused a job that continues the archive that it
was created from, which seed 14 of the audit found; a common checkpoint now admits it.

**Test.** `tests/unit/reader/test_changed_source.py`: `test_output_and_parts_never_come_from_another_history`. The script
holds.

**Cost.** None.
