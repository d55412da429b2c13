# The hooks at the end of a framework's training

## Problem

`WeightAveraging`, `load_best_model_at_end` and a job's own `on_train_end` change the weights after the last step. The final checkpoint preceded
them, so an export had other weights than the script, and their metrics were lost. But a resume of a finished job runs them again, and an extended
job must train on from the weights before them.

## Options

These were compared by reasoning. Only the last was built.

| Option | Verdict |
|---|---|
| A key for each known callback | It misses every hook that a job writes itself. |
| Run the hooks inside the last step | An extended job would continue from the average. A hook that sets a variable or merges an adapter would fail the final checkpoint. |
| A further step or phase for the hooks | A step would no longer be an update, and a finished phase cannot be extended. |
| A second commit of the last step | The record, the archive and the readers know a checkpoint by its step. |
| **Copy the snapshot, run the hooks, then commit** | Chosen |

## Design

`StepLoop.freeze_state` writes the final snapshot into private memory, with all checks. After the hooks, `close` compares the digests of the model's
`state_dict`. If they differ, a second snapshot with only the model follows the first in the part. Restores and `load_state` ignore it, because a header
gives the first one's size. `export --weights` prefers it. Metrics of the hooks are in the output of the same commit.

## A stop during the hooks

The first version [committed nothing until the hooks returned](bugs/end_hook_delays_stop.md). A thread now commits the copy one failure timeout after a
request to hold. That step cannot commit again, so the export of the final weights then fails, and names `model@last`.

## Cost

The state is in memory once more while the hooks run. The final checkpoint has the weights twice if they changed. A failure in a hook repeats the steps
since the previous checkpoint, where before it repeated only the hooks.
