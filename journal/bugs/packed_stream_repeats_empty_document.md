Status: fixed

# One empty document fails a small unshuffled packed job

**Found by** the tester of the library and its input, a model.

**Trigger.** 64 documents of which one is empty, `global_batch_size=64`, `shuffle=False`, `epochs=None`.

**Symptom.** `DataError: tokenize returned no tokens for 1000 consecutive records`.

**Cause.** `data/order/packing.py`, `_fill_buffer`: without a shuffle, a stream gets the same document in every epoch, and the limit assumes that it
has seen them all.

**Fix.** Such a stream counts as exhausted, as it does with a number of `epochs`, and the worker logs that the batches lack its sequences. The error
remains if every stream is empty, and in a mix, whose batches must be full. There it names the stream and the remedy.

**Rejected.** Giving the stream another stream's documents would repeat them, and `stepmark records` could no longer derive a document's position.

**Test.** `test_unshuffled_stream_without_tokens_is_left_out`. The script holds.

**Cost.** Each process first tokenizes the empty document 1,000 times.
