# A forked process hung in a file dataset that the prefetch thread was reading

- **Found by** the tester of resumes, a model, with an evaluation in a `DataLoader`'s processes.
- **Symptom.** The job stayed at its step without a message.
- **Cause.** The child inherited the block cache's lock from a thread that it does not have.
- **Fix.** A fork handler gives each cache a new lock, and empties one that was in use.
- **Test.** `tests/unit/data/test_forked_reads.py`.
- **Cost.** Such a child reads the cached blocks again.
