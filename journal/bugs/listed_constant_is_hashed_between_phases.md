Status: fixed

# A listed constant was hashed at each end of a phase

**Found by** the state tester, a model.

**Symptom.** With a listed local of two million records, a change of phase took 13.7 s instead of 0.5 s, also in each recovery. A listed list of futures that ended
between the phases refused the resume.

**Cause.** A large listed value is [known by its address and digest](freed_wrapper_exempts_other_object.md), because the job may rebind it.

**Fix.** A local of the outermost function needs no digest if the bytecode shows that nothing binds it again. That change of phase takes 0.5 s. A large listed global
is still hashed, because any module may assign it.

**Test.** `test_listed_local_that_cannot_be_rebound_is_not_read`. **Cost.** None.
