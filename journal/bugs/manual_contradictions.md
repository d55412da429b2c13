# Twenty pairs of statements in the manual of 0.3.0 contradicted each other

**Found by** the author of the list of promises, a model, by reading. Each was compared with the code.

| Subject | Resolution |
|---|---|
| A recovery after a lost variable; a `drain` to two storage nodes; `arithmetic` after the first commit | The code was changed: the recovery and the drain are refused, and a job on mixed processors resumes. |
| Killing the launcher | The README excepts it. |
| Earlier runs resume to the same bits | formats.md points to the changelog for the jobs that must finish on their release or start again. |
| `run` always has a witness | Only with at most 5 voters. |
| Only `rollback` goes back | That holds for one job, within the failure model. A job from an archive starts at the selected step. |
| Any 2 machines | The README counts failure domains. |
| An old disk catches up before it votes | Until then it votes only in a larger quorum. |
| A failed replay check | It blocks the job until `--allow-change replay`. |
| No job finishes with lost output | Unless the gap was accepted. |
| Lost peers and store outages count as failures | They do not (`RETRIED_CAUSES`). |
| A later first draw with `prefetch=0` | It is refused only with prefetch. |
| An edit that keeps size and modification time | It raises `DataError` at the read. |
| `load_state` needs no job | The directory of a job on many machines needs its nodes. |
| Slurm requeues a finished job with an incomplete archive | Intended: the next launch completes the archive. |
| `interrupted`; port 7450; `--allow-change state` | The pages that omitted a case now have it. |
