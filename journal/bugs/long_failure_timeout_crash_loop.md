# A very long `--failure-timeout` restarts the nodes without end

**Found by** the tester of guards, a model.

**Trigger.** `stepmark run ... --failure-timeout 9999999`, or any value above 2,147,483.

**Symptom.** Storage nodes and agents crash with `TypeError: a bytes-like object is required, not 'int'`, and are restarted for ever. No message names
the option, and the command never exits.

**Cause.** `transport/streams.py`, `open_channel`, passes the milliseconds to `TCP_USER_TIMEOUT`, which takes 31 bits. `check_positive` in
`cli/options.py` has no upper bound.

**Elsewhere.** `--scrub-seconds 1e12` ends each storage node's scrub thread with an `OverflowError` traceback. `--failure-timeout 0.001` did not
finish 40 steps in 20 s.

**Fix.** A longer failure timeout counts as 1,000,000 s, so that twice it fits the kernel's timeouts. `--scrub-seconds` is limited to what
`time.sleep` accepts.

**Test.** `test_long_timeouts_fit_those_of_the_kernel`. The script holds.

**Cost.** A node that is silent for 11 days counts as failed.
