# No command read a rank's output after an accepted loss

**Found by** the tester of the operator's tools, a model. After `--accept-lost-output`, `output` printed none of the 30 intact lines that follow the lost
ones. `export` and `archive` exit 1. Release 0.3.0 does the same.

**Cause.** Each reader stopped with an error at the first lost byte.

**Fix.** The three commands take `--accept-lost-output` too. They then skip each lost segment with a warning, and the manifest or the archive's record
names the gap. It is not the default, because the bytes on both sides of a gap may form a record that the job never wrote.

**Test.** `test_output_after_an_accepted_loss_is_readable`.

**Cost.** One option, and one field in the manifest of an export that has a gap.
