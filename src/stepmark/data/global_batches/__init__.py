"""Loader(global_batch_size=...): a rank reads several streams. See journal/global-batches.md."""
