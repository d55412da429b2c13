Status: fixed by a refusal. Limit: a new order that no variable shows.

# Changed code that reordered a list exchanged its arrays' values

**Found by** a tester of the known client reports, a model. Totals were `[450, -450]` for `[500, -500]`.

**Cause.** An initial object is known only by its key path.

**Fix in 0.4.0.** A snapshot stores which variable held which initial object. If changed code gives that variable's object
the numbered position of another, the resume is refused by name. `--allow-change state` accepts it.

**Left in 0.4.0.** Items that no variable holds, such as layers written inside `nn.Sequential(...)`, leave no trace of a
move. `[np.zeros(1) for _ in names]` is the same initial state for each order of `names`, so only a refusal of every changed
program with a list would cover it.

A prototype refused a changed program only if a list had two arrays of one dtype and shape. It refused the reordered job, and also
one that kept its order, so it was dropped. `test_known_issues.py` shows the open case.

**Cost in 0.4.0.** One name and path for each such variable in a snapshot.

**Fix.** A changed program needs `--allow-change state` if two items of a list or tuple begin equal and their saved values differ. See [changed-programs.md](../changed-programs.md).

**Cost.** A job that keeps its order needs the option too, as with `counts = [0] * 10`.

It also needs the option if a variable, or a field of a namespace or dict in one, lists names in another order, and a list or numbered module of the
state has as many items. A snapshot stores a digest of the names' ranks, which reveals none of them. This covers layers and randomly initialized arrays.

**Limit.** Code that only selects another index, or exchanges two expressions in a list, leaves no trace. The one complete fix is to refuse every changed
program with two like-shaped items in a list, as the prototype above did. That would be nearly every neural network, at each change of its arguments, and
an option that every resume needs would also waive the checks above.

**Test.** `test_list_whose_items_began_equal_needs_a_confirmation`. `test_reordered_layers_keep_their_values`. `test_layers_that_a_changed_index_selects_keep_their_values` is expected to fail.

**Attempt.** [That refusal](../experiments/state_attempts.py) rejects the changed index, and the extension of the unchanged job as well.
