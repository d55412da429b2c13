# With equally slow links, a notice restarted repairs that were almost complete

**Found by** the tester of repairs, a model, with real machines in namespaces and `tc`. It was a regression of [the fix for slow machines](slow_machine_loses_notice.md), and was in no release.

**Symptom.** Seven machines read at 8 Mbit/s and held seven pins of 30 MB. Three got a notice of 45 s. Two repairs were cancelled after they had read all their bytes, and their pins were lost.
A restore of 48 MB from three copies at 14 Mbit/s took 55 s, against 31 s before.

**Cause.** The leader and the download both left anything below 2 MB/s, however far it had come. The leader did so as soon as an agent was free, which is when the other tasks are about to end.

**Fix.** Both estimate the rest from the recent rate. Below 2 MB/s, they start again only if it takes three times as long as the time so far.
The leader also moves a task whose rest takes ten times as long as all of it would at the best rate. See `task_rate.py`.

**Result**, **measured** once each. No pin was endangered after 30 s, against 34 s for `bc3e87d5`. The restore took 32 s.

**Failed attempts.** With the leader's rule alone, one repair took 44 s, because its download started again. An estimate of the write at the rate of the read cancelled a copied object just after its read.

**Cost.** A wrong guess still adds up to a quarter for each restart. An agent or holder below 2 MB/s now keeps a transfer that is a quarter done, unless a faster one shows the difference.

**Tests.** `tests/unit/coordinator/test_slow_rewrites.py`, and `test_download_keeps_its_holder_if_all_copies_are_almost_fast_enough` in `tests/unit/agent/test_fragment_repair.py`.
