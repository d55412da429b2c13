Status: fixed after a refused launch, and open after an interrupted one. 0.5.0 refuses no such copy.

# A copy forgets the original of a machine that lags

- **Found by** the last tester of the operations, a model, by reading [the fix for moved machines](moved_machines_refused_later.md).
- **Symptom.** One of three machines missed a job's last launch. All three directories were copied, and their launch with the original's `--archive` was refused. A second launch, of the lagging machine and one other with `--accept-bare-majority`,
  took the archive. The original then ran on, and reported that its copies were refused. On real processes, that launch was refused if no machine lagged, and also before that fix. Each case ran once.
- **Cause.** The refused launch gives the lagging copy the newest record. Its `published_sequence` then exceeds that of its own original, which `_supersedes` takes for a copy that it has written itself.
- **Fix.** A directory forgets no original until it has been launched with `--archive`. `launch.json` already records that, and a refusal puts that file back.
  So a refused launch, a serving command and a launch without an archive all keep the originals. The tester's script now holds.
- **Tests.** `test_copy_is_refused_if_the_original_of_one_machine_lags`, and `tests/unit/launch/test_originals.py`.
- **Cost.** A machine that has moved, and has missed each launch with `--archive` since, still counts as a copy at the next move. Renaming its old directory ends that.
  At first, [a restored backup also counted the directories of earlier moves](restored_backup_counts_old_disks.md).
- **Open.** A command with `--archive` that is killed or interrupted before its refusal does not put `launch.json` back. A clone of a volume has its original's inode, so it does not count as a copy either.
  Either forgets its original after a catch-up. `test_copy_that_is_killed_before_its_refusal_keeps_its_original` is the expected failure.

| Option for the rest, by reasoning only | Verdict |
|---|---|
| Forget no original | It refuses every resume of a job whose machines have moved, which 0.5.0 accepts. |
| A machine with a superseded original abstains | The last machine to move is then the only one that counts, and its launch is refused. |
| Forget only if `published_sequence` exceeds the vote's `confirmed_sequence` | Any refused launch raises that sequence. A mistyped command between two moves would then refuse the second move. |
| Note in `launch.json` that a launch has completed a step | It would close the rest. It needs a new stored field and a write during the launch, which may fail on a full disk. Not tried. |
