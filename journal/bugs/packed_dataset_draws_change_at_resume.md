# A packed dataset that drew from a global generator gave other tokens after a recovery

- **Found by** the tester of the clients, a model.
- **Symptom.** With `prefetch=0`, 16 of 150 batches differed, with exit code 0.
- **Cause.** Packing reads 64 documents ahead even without prefetch, and a resume reads them again with a later state of
  the generator.
- **Fix.** From rules version 2, such a draw is a `UsageError`, like one in `tokenize`. The message advises a generator
  that is seeded by the record's id.
  The test also found an endless loop: a stream that was created after a batch waited for a request from its own thread.
- **Test.** `tests/unit/data/test_global_draws.py::test_draw_of_a_packed_dataset_is_refused`. The script stops at that
  refusal of its reference run, so it is inconclusive.
- **Cost.** A new job of this kind is refused. One of version 1 is still inexact.
