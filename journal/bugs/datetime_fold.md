# A restored `datetime` lost `fold`

**Found by** the worker tester, a model. A time in the repeated hour moved by one hour.

**Cause.** `__reduce__` uses pickle protocol 2, which omits `fold`.

**Fix.** Protocol 4. Digests of version 2 cover `fold`; a stored reference is compared by version 1.

**Test.** `test_datetime_keeps_its_fold` in `tests/unit/state/test_exact_values.py`. The script holds.

**Cost.** None.
