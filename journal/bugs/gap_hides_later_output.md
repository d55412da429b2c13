Status: open

# No command reads a rank's output after an accepted loss

**Found by** the tester of the operator's tools, a model. After `--accept-lost-output`, `output` printed none of the 30 intact lines that follow the lost
ones. `export` and `archive` exit 1. Release 0.3.0 does the same.

**Cause.** Each reader stops with an error at the first lost byte.

**Why it is open.** No fix was attempted. Printing on would join the bytes on both sides of the gap into records that the job never wrote, so a
fix needs a new option or export format. The bytes stay in the cluster and in a background archive.

**Test.** `test_output_after_an_accepted_loss_is_readable`, which is expected to fail.
