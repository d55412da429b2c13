# A restore filled the members of a set with each other's fields

**Found by** the worker tester, a model. 900 people in a list had another person's fields, with exit code 0.

**Cause.** A member's origin was its position in the order of `repr`, which holds an address.

**Fix.** If a set's order can differ between processes, the origins that have moved are matched by their portable paths,
which 0.3.0 stores too. Members with equal initial fields cannot be told apart: any of them is refilled, and a variable that
refers to them is named as lost. Dicts with such keys keep their positions.

**Test.** `test_members_of_a_set_get_their_own_fields` in `tests/unit/state/test_exact_values.py`. The script holds.

**Cost.** A job whose variable refers to indistinguishable members is refused at its trial restore, and was silently wrong.
