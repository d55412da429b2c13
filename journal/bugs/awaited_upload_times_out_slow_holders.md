# An awaited upload timed out holders that were receiving

**Found by** a tester, a model: a stop with parity 2 and four slow holders took 45 s, against 22 s in 0.5.0.

**Symptom.** `experiments/commit_tail.py` **measured** one sender of 100 MB to ten holders, on loaded cores. The slow holders were every second one from the last.

| Seconds, and bytes for each byte | 0.5.0 | Before | After |
|---|---|---|---|
| Four holders at 0.7 MB/s | 16.4, 1.25; 29.5, 2.01 | 60.7, 3.87; 36.9, 2.54 | 16.5, 1.25 |
| One holder at 0.35 MB/s | 6.1, 1.81 | 26.7, 2.54 | 6.1, 2.46 |

**Cause.** Once the object was read, delivered bytes no longer counted as progress. A stream then timed out while its send queue drained, after nearly all of its bytes, and the whole object was sent again. The rule that drops a single slow holder needed a second active stream, and ended with the read.

**Fix.** A stream makes progress with each 512 KiB that it delivers, which is the rate that 0.5.0 required. The rule for a single holder lasts for the whole upload, and also compares with the stored streams.

**Cost.** None found.

**Failed attempt.** The first rule alone waited 32.9 s for the single holder.

**Test.** `test_blocked_stream_times_out_only_below_one_round_for_each_timeout` and `test_last_stream_is_dropped_if_it_alone_has_delayed_the_upload` in `tests/unit/parts/test_awaited_upload.py`.
