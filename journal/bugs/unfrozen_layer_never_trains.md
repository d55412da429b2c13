# A layer that new arguments unfroze never trained

**Found by** the tester of models, a model. The optimizer had 2 of its 4 parameters after the restore, with exit code 0.

**Cause.** The restore replaced the optimizer's groups by the saved ones, although the changed program had others.

**Fix.** A snapshot stores the initial groups. A changed program whose groups have other trainable parameters is refused by
name. Merging them was rejected, because schedulers and the optimizer's state belong to the saved groups.

**Test.** `test_other_parameter_groups_are_refused` in `tests/unit/state/test_changed_settings.py`. The script holds.

**Cost.** A few bytes for each parameter in a snapshot.
