# Manifests are files, and the record holds one digest

**Problem.** Release 0.4.0 kept every manifest in the replicated record. A commit needed only a majority of the voters, which is 2 of 12
nodes in domains of 10, 1 and 1 ([the bug](bugs/commit_needs_only_voters.md)). With 4,096 ranks the 39th retained checkpoint was refused,
and the leader sent the whole record again to each late node.

**Design.** The [protocol reference](../docs/internals/protocol.md#manifest-files) has the invariants and rules.

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| What the record holds | The digest of a catalog file, which a node also reports | A digest for each manifest: the record and every report would grow with the milestones |
| When the record is sent | After a majority has the files | Together with them: an election could adopt a record whose files no node has |
| What the leader sees | The resolved record; only the proposer converts it | Lazy manifests: less memory, but every consumer would have to wait for I/O |
| Most nodes vanish during the staging | A new generation drops the record | Shrinking the list and committing: the new fragments may be gone |
| Migration | An unchanged write-back, and a conversion in the next write | Converting in the write-back: one sequence would have two contents |
| Record patches | Kept, because names and ids take 280 bytes for each machine | Deleting them |

**Measurements.** `experiments/coordinator_scaling.py --agents 8` runs the real coordinator against simulated machines, in virtual time.
Each row is one run on an overloaded machine, so the times are rough. The rows with wide codes also have more holders for each object,
so they do not isolate this change.

| Ranks | Version | Record, MB | Sent by the leader in one checkpoint, MB | Last upload to commit, s |
|---|---|---|---|---|
| 4,096 | 0.4.0 | 3.79 | 29.4 | 1.12 |
| 4,096 | Files | 0.14 | 34.7 | 1.37 |
| 4,096 | Files, wide codes | 0.145 | 51.9 | 1.32 |
| 4,096 | The same with 1,000 milestones | 0.145 | 56.4 | 1.64 |
| 8,192 | 0.4.0 | 7.58 | 58.7 | 2.45 |
| 8,192 | Files, wide codes | 0.289 | 111.5 | 3.83 |

With 16,384 ranks, neither version made its second commit within the script's time limit. Until then 0.4.0 sent 6,268 record writes,
and this version 176, and 32 pushes of files. The simulator took 23% more CPU time for 25 seeds.

**Costs and limits.** [Later work](leader-scaling.md) has removed the leader's memory for old manifests, and the cost of a drain.

- A commit has one more round of syncs, and a manifest is no longer compressed against its predecessor.
- The leader and each reader decode every retained manifest. With 1,000 milestones of 4,096 ranks, the files take 1.35 GB on every
  node, and the experiment's process 2.8 GB. A new leader fetches them all before its write-back, which was not timed.
- An archive's record still holds its manifests itself.
- Old checkpoints are repaired 8,192 parts at a time, newest first. A repair that keeps failing delays the older ones.
- A drain still visits every retained object.
- If no node has some live file, no leader is elected, so a rollback is impossible too.

**What failed.**

- A leader that started its next generation took its own resolved record for one of format 4, and wrote it back with all manifests.
  Every promise held, so only a scenario's timing showed it. The checker now rejects such a record.
- Overlays of tiny output indexes kept merged segments in the leader's memory, and saved no disk block. A file below 4 KiB gets none.
- `parity_count + 1` domains is too strict for wide codes, where one domain holds several fragments. The rule now uses the objects' tolerance.
