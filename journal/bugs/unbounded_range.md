# `range(sys.maxsize)` crashed the launcher

- **Found by** the tester of the worker, a model.
- **Symptom.** `OverflowError` after the first steps, and the job died with its launcher.
- **Cause.** The remaining time exceeded the limit of `timedelta`, and `len` fails for a longer range.
- **Fix.** A displayed duration is capped, and a range of 2^62 or more numbers has an unknown step count.
- **Test.** The last test of `tests/unit/worker/test_read_ahead.py`. The script holds.
- **Cost.** None.
