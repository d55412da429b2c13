# Two recoveries lost a variable without a report

**Found by** the worker tester, a model. A list that the state had dropped came back empty.

**Cause.** A variable whose object leaves the state counts as unchanged if it has its contents from the start of the
loop. In a resumed process those were the restored contents.

**Fix.** They are digested before the restore.

**Test.** `test_change_before_an_earlier_restore_is_named_once_the_state_drops_it` in
`tests/unit/state/test_hidden_progress.py`. The script holds once its harness takes the refusal's text, `no
checkpoint holds the value of`, for a report.

**Cost.** None: the digest has only moved.
