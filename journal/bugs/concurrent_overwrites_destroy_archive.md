Status: open

# Two concurrent `archive --overwrite` commands destroy the archive

**Found by** the history tester, a model. Both commands exited 0, and no object was left. The docs allow only one command at a time. 0.3.0 has it too.

**Cause.** Each command took the other's objects for obsolete. Neither compared the record that it read back, or checked anything after its deletions.

**Partial fix.** A command deletes only files that existed at its start.
Before and after its deletions, it checks that the archive's record names its objects, and that they exist. The command that
ends last therefore reports any damage, and one whose record is already replaced deletes nothing.

**Why it is open.** The other command may still write between a check and a deletion. Only a lock prevents that. `ExternalDirectory` has no
conditional write, and a killed command's lock would refuse the next correct one.

**Tests.** `test_overwrite_keeps_objects_that_were_written_after_its_start`,
`test_overwrite_keeps_the_objects_of_a_command_that_has_replaced_its_record` and `test_command_fails_if_another_has_deleted_its_objects`.
`test_overwrite_keeps_an_archive_that_is_written_during_its_deletions` is expected to fail.

**Cost.** Four more listings and one more read of the record. A concurrent command's objects stay until the next overwrite.
