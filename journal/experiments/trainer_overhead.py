"""Times the updates of a Trainer under torchrun and under Stepmark.

python journal/experiments/trainer_overhead.py WORKERS WIDTH LAYERS LENGTH UPDATES
"""

import os
import sys
import tempfile

from launcher_comparison import TurnTimer, compare_launchers


def run_trainer(attach):
    import torch
    from transformers import (
        GPT2Config,
        GPT2LMHeadModel,
        Trainer,
        TrainerCallback,
        TrainingArguments,
    )

    turns = TurnTimer()

    class Timer(TrainerCallback):
        def on_step_begin(self, *args, **kwargs):
            turns.begin_update()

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


def train(worker):
    from stepmark.integrations.transformers import attach_trainer, init_process_group

    if worker.world_size > 1:
        init_process_group(worker)
    run_trainer(lambda trainer: attach_trainer(worker, trainer, process_local=["turns"]))


if __name__ == "__main__":
    if "RANK" in os.environ:
        run_trainer(lambda trainer: None)
    else:
        compare_launchers(__file__, *sys.argv[1:])
