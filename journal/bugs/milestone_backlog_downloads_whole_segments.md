# A backlog of milestones downloads whole output segments

**Open.** **Found by** the tester of limits, a model, by reading.

**Symptom.** One rank had 1,000 unarchived milestones, each with 100 kB of new output. The first 159 copies took 60 s, and moved 33 MB each (**measured**). The rate did not fall as the archive's record grew.

**Cause.** Compaction has merged the output, and an agent can check a range only against the digest of its whole object. A merged segment has at most 1 GiB. An archive that keeps up copies the output before it is merged.

**Options.** None was built.

| Option | Why not |
|---|---|
| Read ranges, as a resize does | The holders would still read the whole segment for its block digests, for each copy. |
| Merge nothing across an unarchived milestone | The record would have a segment for each milestone and rank. |
| Archive the whole segment with its first milestone | Probably the best. It changes which output an archive holds, and so its rollbacks. |

**Test.** `test_archive_copy_downloads_only_its_share_of_a_merged_segment` in `tests/unit/agent/test_agent_memory.py` is expected to fail.
