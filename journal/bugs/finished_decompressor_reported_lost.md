# A finished decompressor counted as a lost variable

**Found by** a tester of the fixes, a model.
A regression of the fix for [opaque_object_progress_lost](opaque_object_progress_lost.md): a closed `tarfile` stream
refused every resume.

**Cause.** Every compressor and decompressor counted as changed.

**Fix.** That rule is deleted. A `zlib` compressor is read through a copy, and the others are not seen, as in 0.3.0.

**Test.** `test_finished_streams_are_not_named` in `tests/unit/state/test_hidden_progress.py`. The script holds.

**Cost.** None.
