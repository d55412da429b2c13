Status: open. 0.5.0 refuses no such copy.

# A copy forgets the original of a machine that lags

- **Found by** the last tester of the operations, a model, by reading [the fix for moved machines](moved_machines_refused_later.md).
- **Symptom.** One of three machines missed a job's last launch. All three directories were copied, and their launch with the original's `--archive` was refused. A second launch, of the lagging machine and one other with `--accept-bare-majority`,
  took the archive. The original then ran on, and reported that its copies were refused. On real processes, that launch was refused if no machine lagged, and also before that fix. Each case ran once.
- **Cause.** The refused launch gives the lagging copy the newest record. Its `published_sequence` then exceeds that of its own original, which `_supersedes` takes for a copy that it has written itself.
- **Not fixed.** Undoing that fix would refuse every resume of a job whose machines have moved, which 0.5.0 accepts. No other fix was tried. The launcher would have to know whether its directory took part in the launch that wrote the archive.
- **Test.** `test_copy_is_refused_if_the_original_of_one_machine_lags` is expected to fail.
