# A running TensorBoard kept rolled-back points

**Found by** the tester of assumptions, a model. Its Python loader showed steps 0 to 19 after a rollback to 10 and a second export.

**Cause.** It discards points only at a run's second start event, and none was written. The first attempt added only those, and failed: without
TensorFlow, the loader also never advances from a file that has been deleted.

**Fix.** Each file starts with two such events. A replaced file is emptied, and deleted by a call an hour later. File names have microseconds.

**Test.** `tests/unit/tools/test_metric_files.py`, with TensorBoard's own loader.

**Cost.** Empty files stay for a while.
