# Requested checkpoints when steps are short

## Problem

A rank has one free snapshot buffer, so a checkpoint can start only after the previous one is resolved.
The first version skipped a multiple of `--checkpoint-steps` whenever some rank had no permit at the
step's last collective. A commit of a tiny state takes about 30 ms, so with 1 ms steps most multiples
were skipped, and which ones depended on timing. This came from reading the code as a user who tries
the tool on a toy job first.

## Options

| Option | Short steps | Slow or unavailable storage |
|---|---|---|
| Skip (first version) | Commits at unpredictable multiples | The job goes on |
| Always wait for the previous commit | Every multiple | Every rank stalls; not built |
| Wait until the previous snapshot is 1 s old, then skip | Every multiple | 1 s for each attempt. The slow-upload fault test (20 ms steps, 1.2 s uploads) ran at about 15% of its speed. |
| The same, but no wait after a late commit until one is fast again (chosen) | Every multiple | 1 s once |

Measured once with the wait (3 workers, 5 storage nodes, 300 steps of 1 ms, a loaded 32-core
machine, startup included): `--checkpoint-steps 1` made 300 commits in 12.9 s, and `--checkpoint-steps 10`
made 30 commits in 2.2 s.

The ranks learn from the collective's control bits that one of them lacked a permit, so all of them
wait and then run one extra barrier to decide again. A step with no blocked request pays nothing.
