"""Times the updates of a Trainer under torchrun and under Stepmark, alternately.

python -m journal.experiments.trainer_overhead WORKERS WIDTH LAYERS LENGTH UPDATES
"""

import os
import statistics
import subprocess
import sys
import tempfile
import time


def run_trainer(attach):
    import torch
    from transformers import (
        GPT2Config,
        GPT2LMHeadModel,
        Trainer,
        TrainerCallback,
        TrainingArguments,
    )

    class Timer(TrainerCallback):
        def __init__(self):
            self.begin_times, self.end_times = [], []

        def on_step_begin(self, *args, **kwargs):
            self.begin_times.append(time.perf_counter())

        def on_step_end(self, *args, **kwargs):
            self.end_times.append(time.perf_counter())

    width, layers, length, updates = map(int, sys.argv[-4:])
    arguments = TrainingArguments(
        tempfile.gettempdir(),
        use_cpu=True,
        max_steps=updates,
        per_device_train_batch_size=4,
        gradient_accumulation_steps=2,
        save_strategy="no",
        disable_tqdm=True,
        ddp_find_unused_parameters=False,
    )
    config = GPT2Config(vocab_size=64, n_positions=length, n_embd=width, n_layer=layers, n_head=2)
    tokens = torch.randint(64, (16 * updates, length), generator=torch.Generator())
    dataset, timer = torch.utils.data.StackDataset(input_ids=tokens, labels=tokens), Timer()
    trainer = Trainer(GPT2LMHeadModel(config), arguments, train_dataset=dataset, callbacks=[timer])
    attach(trainer)
    trainer.train()
    begins, ends = timer.begin_times[5:], timer.end_times[5:]
    step = statistics.median(b - a for a, b in zip(begins, begins[1:], strict=False))  # noqa: RUF007
    gap = statistics.median(b - a for a, b in zip(ends, begins[1:], strict=False))
    if trainer.is_world_process_zero():
        print(f"RESULT step {step * 1e3:.2f} ms, between updates {gap * 1e3:.2f} ms")


def train(worker):
    from stepmark.integrations.transformers import attach_trainer, init_process_group

    init_process_group(worker)
    run_trainer(lambda trainer: attach_trainer(worker, trainer))


def compare_runs(workers, *sizes):
    for _ in range(3):
        with tempfile.TemporaryDirectory() as directory:
            launchers = {
                "torchrun": f"torch.distributed.run --standalone --local-addr 127.0.0.1 "
                f"--nproc-per-node {workers} {__file__}",
                "stepmark": f"stepmark run {__file__}:train --workers {workers} --dir "
                f"{directory}/run --storage-nodes 3 --checkpoint-seconds 3600 --",
            }
            for name, launcher in launchers.items():
                command = [sys.executable, "-m", *launcher.split(), *sizes]
                environment = os.environ | {"OMP_NUM_THREADS": "1"}
                result = subprocess.run(command, env=environment, capture_output=True, text=True)
                lines = (result.stdout + result.stderr).splitlines()
                print(name, *[line for line in lines if "RESULT" in line] or lines[-5:], flush=True)


if __name__ == "__main__":
    if "RANK" in os.environ:
        run_trainer(lambda trainer: None)
    else:
        compare_runs(*sys.argv[1:])
