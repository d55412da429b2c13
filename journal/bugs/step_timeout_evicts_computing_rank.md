# `--step-timeout` also evicted a rank that computed

**Found by** the recovery tester, a model. With `--step-timeout 12`, an evaluation of 20 s on rank 0 rolled all ranks back.

**Cause.** The detector ignored CPU use whenever the option was set, and kept its minute for a rank without its store. The manual
said the opposite of both.

**Fix.** The detector follows the manual. The option still limits every step of a job with one rank.

**Tests.** `test_step_timeout_limits_a_rank_that_computes_only_if_it_is_alone` replaces a test that asserted the old behaviour, and
`test_step_timeout_replaces_the_wait_for_a_rank_without_its_store` is new. Both fail without the fix. The script holds.

**Cost.** The option no longer shortens the 10 minutes for an endless loop on one of several ranks. CPU use is
sampled once a second, so a `--step-timeout` below 3 s may still evict a rank that computes.
