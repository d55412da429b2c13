Status: fixed

# The id of a freed iterator exempts another object

**Found by** CI, on Python 3.14. `test_changed_variables_are_named[peek_at_the_first_batch]` failed once, and named six unchanged variables.

**Cause.** The iterators that wrap the batches are exempt from digests by their ids. Nothing keeps them alive, and a job that reads its
first batch through `islice` frees that one at once. The next object at its address was then exempt. On 3.14, a slice's `__reduce__` returns
a tuple of the same size, and code objects hold slices as constants. If that temporary tuple got the address, the digest of an unchanged
function or list changed, and a correct job could not resume. It depended on the allocator's free lists, and so on the earlier tests.
A constant list of 10,000 slices showed it in each run on 3.14 and 3.15. On any version, a new object at that address could hide its changes.

**Fix.** An object is exempt only if it also has the wrapper's type. A strong reference was rejected, because it would delay the `finally`
block of a generator that the job drops, and most built-in iterators allow no weak reference.

**Remaining.** A variable that holds a wrapper, and is rebound to a new iterator of the same type at the same address, counts as
unchanged. The job has then listed that type in `process_local`, or it is a progress bar.

**Tests.** `test_constant_is_not_named_after_a_wrapper_was_freed` and `test_object_with_the_id_of_a_freed_wrapper_is_checked`.

**The same fault between phases.** A listed variable counted as not rebound if its id was unchanged, so a new value at the old address was
not compared. A scalar is now held, and most other objects by a weak reference. A list, dict or tuple allows none, and one on an ndarray prevents
`resize`. Holding those would keep a cache or a buffer that the job frees between phases. So plain data of up to 4 MiB is held, and any other such value is
unchanged only if its id, type and digest are. `test_listed_variable_that_is_rebound_at_the_same_address_is_compared` simulates the reuse.

**Rejected.** Digests alone refuse a job that appends to a listed log between phases. A thread that drops a strong reference once it is the last one would
run finalizers at random times, and still prevent `resize`.

**Cost.** Each larger listed value is hashed twice between two phases. If that code writes to one, and the next phase does not list it, a resume compares it.
