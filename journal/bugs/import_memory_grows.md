# An import kept the whole object resident

**Found by** the scale tester, a model. The agent's temporary file had up to 400 MB resident.

**Cause.** The import wrote to the raw mapping, which bypassed the spool's accounting.

**Fix.** `Archive.read_object` fills the spool's view in ranges of 32 MiB. A scattered view needs only one such buffer too.

**Test.** `tests/unit/agent/test_agent_memory.py`: `test_import_keeps_a_bounded_share_of_the_part_resident`. The script
holds.

**Cost.** None.
