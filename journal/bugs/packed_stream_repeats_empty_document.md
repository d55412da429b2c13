Status: open

# One empty document fails a small unshuffled packed job

**Found by** the tester of the library and its input, a model.

**Trigger.** 64 documents of which one is empty, `global_batch_size=64`, `shuffle=False`, `epochs=None`.

**Symptom.** `DataError: tokenize returned no tokens for 1000 consecutive records`.

**Cause.** `data/order/packing.py`, `_fill_buffer`: without a shuffle, a stream gets the same document in every epoch, and the limit assumes that it
has seen them all.

**Test.** `tests/known_bugs/library/packed_stream_repeats_empty_document.py`, an expected failure. No fix has been tried.
