# `rng.spawn()` raised `TypeError` in a transform

**Found by** a tester, a model. **Cause.** The precomputed seed of a record's generator could not spawn.

**Fix.** It creates a `SeedSequence` from its words at the first call. The generator's own stream is unchanged.

**Test.** `test_transform_may_spawn_generators_from_its_own` in `tests/unit/data/test_global_draws.py`. **Cost.** None.
