Status: open

# A reader that is paused after the job's end loses its nodes

**Found by** the client tester, a model. `output --follow` was paused for 8 s after the job had finished. All machines exited 0, and it exited 1
after 60 of 100 MB. No data is lost.

**Cause.** A reader's lease lasts 3 s, and a launcher that has seen it waits for 3 s more. A silent reader counts as one that has exited.

**Why it stays**, by reading; no fix was run. A reader never releases its lease, so a longer lease would delay the exit after every completed read, and
with it the next launch. A release message would change the protocol, and a killed reader would still hold all machines for 5 minutes.

**Test.** `test_reader_that_is_paused_after_the_end_delays_the_exit` is an expected failure.
