# A restore brought back a deleted attribute

**Found by** the tester of known client faults, a model. A step replaced an object with `state_dict` and deleted one of its
attributes; the resumed job had it again.

**Cause.** The attributes were compared before the replacement had taken the initial object's origin.

**Fix.** Replacements are matched first.

**Test.** `test_attribute_that_a_replacement_lacks_stays_deleted` in `tests/unit/state/test_exact_values.py`. The script
holds.

**Cost.** One more pass over the snapshot's nodes; not measured.
