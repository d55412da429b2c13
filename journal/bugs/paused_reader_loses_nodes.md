# A reader that is paused after the job's end loses its nodes

**Found by** the client tester, a model. `output --follow` was paused for 8 s after the job had finished. All machines exited 0, and it exited 1
after 60 of 100 MB. No data is lost.

**Cause.** A reader's lease lasts 3 s, and a launcher that has seen it waits for 3 s more. A silent reader counts as one that has exited.

**Fix.** A reader says when its read has ended. Until then, its lease lasts 30 s.

**Cost.** One more request for each read. A reader that is killed delays the nodes' exit by up to 30 s, and a longer pause still fails.

**Test.** `test_reader_that_is_paused_after_the_end_delays_the_exit`.
