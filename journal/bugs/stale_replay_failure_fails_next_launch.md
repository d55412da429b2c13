# A surviving agent's digests failed a launch with `--allow-change replay`

**Found by** the tester of the listed leads, a model.

**Symptom.** An agent missed the end of a launch that had failed its replay check. The next launch failed at the same
step, despite the option.

**Cause.** The option discarded the checkpoint's digests, but the new worker still adopted those in its agent's log.

**Fix.** While the option applies, a worker does not adopt that log.

**Test.** `tests/unit/worker/test_replay_log.py`.

**Cost.** A recovery before that launch's first commit compares no steps either.
