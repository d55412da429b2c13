# A torn line of a log swallowed the next entry

**Found by** the fleet tester, a model, after a disk had filled up.

**Symptom.** The first event after the disk had room again was missing from the report.

**Cause.** The failed write had left part of a line, and the next one was appended without a newline. The ranks' entry files had the same fault.

**Fix.** `append_line` ends a torn line first. It costs a read of one byte for each entry.

**Test.** `test_torn_line_does_not_swallow_the_next_entry`.
