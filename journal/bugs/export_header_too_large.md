# `stepmark export` crashed for 75 MB of values that are not arrays

**Found by** the worker tester and the archive tester (`export_crashes_on_large_values`), both models. A DataFrame, a buffer
or a sparse tensor of 80 MB gave a traceback.

**Cause.** Such values are JSON in the header of safetensors, which is limited to 100 MB.

**Fix.** If the header is too large, the same metadata goes into the tensor `<metadata>`. An export that fitted keeps its
bytes. If the arrays' own entries exceed the limit, the error names the key with the most arrays.

**Test.** The two `..._exceed_the_header_...` tests in `tests/unit/state/test_export.py`. Both scripts hold.

**Cost.** Such an export builds its header twice; not measured.
