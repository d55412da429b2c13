# A reader called an intact archive damaged during `archive --overwrite`

**Found by** the tester of the operator's tools, a model. `verify` exited 1 with a wrong checksum of the record.

**Cause.** It read as many bytes as its listing gave, and the new record was longer.

**Fix.** A record, and likewise a log file, is read again if its size has changed.

**Test.** `test_reader_follows_an_overwrite_that_lengthens_the_record`.

**Cost.** None.
