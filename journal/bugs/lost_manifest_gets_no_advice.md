# Some losses printed no command to resume from the archive

**Cause.** The launcher matched five phrases in the status message. A lost manifest file had another, and so had lost fragments while the job waited for a spare.

**Fix.** The coordinator derives `loss` from its state: no majority of the voters, an unavailable manifest file, or an unreadable object that a resume needs.
A majority that only needs `--accept-bare-majority` no longer gets the advice.

**Test.** `test_printed_command_resumes_from_the_archive_after_a_larger_loss` runs the command after the loss of the voters, and of all manifest files.

**Limit.** An election needs every file of the catalog, so `rollback` cannot skip a checkpoint whose manifest is lost. A partial catalog would change the rule by which nodes delete fragments.
