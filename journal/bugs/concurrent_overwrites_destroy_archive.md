# Two concurrent `archive --overwrite` commands destroyed the archive

**Found by** the history tester, a model. Both commands exited 0, and no object was left. 0.3.0 has it too.

**Cause.** Each command took the other's objects for obsolete. Objects were named by digest alone, so a paused command could also delete a file
that a later one had written again. A first fix added checks around the deletions, which only reported the damage.

**Fix.** It needs no lock and no conditional write. Each overwrite's objects and temporary record have a random suffix. Before its record, a command writes a marker
file, and gives up if the record has changed since its start. After its record, it deletes older objects, except those of a command with a
marker. Of two commands, one therefore sees the other's marker or record. The record already had a field for the suffix, so readers are unchanged.

**Tests.** `test_overwrite_keeps_an_archive_that_is_written_during_its_deletions` and
`test_overwrite_keeps_the_objects_of_a_command_only_if_that_may_write_its_record`.

**Cost.** A few more small requests. During an overwrite, unchanged objects exist twice. A command that is killed while its marker exists leaves
its objects until an operator deletes the marker.
