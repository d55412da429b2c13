# Changed code that reordered a list exchanged its arrays' values

**Found by** a tester of the known client reports, a model. Totals were `[450, -450]` for `[500, -500]`.

**Cause.** An initial object is known only by its key path.

**Fix.** A snapshot stores which variable held which initial object. If changed code gives that variable's object
the numbered position of another, the resume is refused by name. `--allow-change state` accepts it.

**Left.** Items that no variable holds, such as layers written inside `nn.Sequential(...)`, leave no trace of a
move. `[np.zeros(1) for _ in names]` is the same initial state for each order of `names`, so only a refusal of every changed
program with a list would cover it.

A prototype refused a changed program only if a list had two arrays of one dtype and shape. It refused the reordered job, and also
one that kept its order, so it was dropped. `test_known_issues.py` shows the open case.

**Test.** `test_reordered_list_is_refused` in `tests/unit/state/test_shared_instances.py`. The script holds.

**Cost.** One name and path for each such variable in a snapshot.
