# A changed argument did not reach the `maxlen` of a deque

**Found by** the worker tester, a model. A window of 8 stayed at 4 after `--allow-change args`.

**Cause.** The restore replaced the new deque by one with the saved `maxlen`.

**Fix.** No step can change an initial deque's `maxlen`, so a changed program's applies. A `bytearray` keeps its saved
contents, like an array. A deque subclass and a `defaultdict`'s factory keep the saved setting, because a step may have
assigned it.

**Test.** `test_new_maxlen_reaches_a_deque` in `tests/unit/state/test_exact_values.py`. The script holds.

**Cost.** None.
