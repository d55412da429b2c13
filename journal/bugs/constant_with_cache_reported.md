# A constant that filled a cache failed the job

**Found by** a tester of the known client reports, a model. A loop that only read a DataFrame by label, a stored
`groupby`, `graph.degree` or a SQLite connection was said to change it.

**Cause.** The digest assumed that a pickle omits caches.

**Fix.** Variables have a digester of their own, because batches and attributes have stored digests. It omits a
`cached_property` that a library's class defines, and the `_cache` of pandas. A SQLite connection counts by its
number of changed rows, and by its contents if it is in memory. A snapshot of release 0.3.0 is compared by that
release's variables, digests and order of functions.

**Left.** A `cached_property` or `lru_cache` of the job's own code is still named: it may hold a generator, or a
value that depends on the step of its first use.

**Test.** `test_constant_that_is_read_is_not_named` in `tests/unit/state/test_constants.py`, and
`tests/fixtures/test_stored_derived_digests.py`. The script holds.

**Cost.** A digest of a million dicts took 2.1 s instead of 1.8 s, and of a million instances 2.8 s either way (one
run, on a loaded machine). The first resume from a snapshot of 0.3.0 makes three more passes over the variables.
