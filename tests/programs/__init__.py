"""Small user programs, each run once uninterrupted and once with faults, and compared bit for bit.

    python -m tests.programs [--jobs N] [--keep DIRECTORY] [NAME_OR_GLOB...]

To add a program, add `cases/NAME.py` with a docstring and a deterministic `train(worker)` of at
least 30 steps. It needs no test code. It may import `cases/project/`, and read the files that
`input_files.py` writes to `data/` in its working directory. The harness compares the emitted
output, every rank's final state, and the files `result*` in the working directory.

Comment lines of the form `# name = TOML value` change the defaults:

    # workers = 2
    # refusal_names = ["running_loss"]
    # fault_steps = [5, 11, 17, 23]

Without `refusal_names`, the runs must be identical. With it, the job may instead fail with a
message that contains one of the names. `fault_steps` are the steps to resume from after a worker
kill, a kill of every process, and two stops. They must be at least 6 apart. On a loaded machine a
stop may take effect later, so the epoch of both stops must extend 5 steps beyond the second.
"""
