# A restored position shortens the next validation pass

**Found by** the client tester, a model. A `StatefulDataLoader` is in `state`, its `<position>` is listed, and a step
leaves a pass before its end. The next pass begins at the first batch, but after a resume at the saved position.

**Cause.** The restore calls `load_state_dict`, which torchdata applies to the next iterator.

**Why the position is kept.** A job that keeps one iterator across steps creates it again after a resume, and needs that position
(`test_declared_loader_resumes_from_its_state_dict`). Both jobs have the same `state_dict`, and both call `iter(loader)`.

**Fix.** A snapshot that finds the loader inside a pass names `state/loader<partial pass>`. So does each snapshot of another
library's loader, which does not show whether its pass has ended.

**Test.** `test_incomplete_pass_is_named` in `tests/unit/state/test_library_loaders.py`.

**Cost.** The job that keeps one iterator must list that name too.
