"""Jobs for test_transformers.py. Their argument is JSON with the settings."""

import functools
import json
import sys
from pathlib import Path

import torch
from planned_kills import run_with_kills
from trainer_digests import compute_digest
from transformers import (
    EarlyStoppingCallback,
    GPT2Config,
    GPT2LMHeadModel,
    Trainer,
    TrainerCallback,
    TrainingArguments,
    set_seed,
)

from stepmark.integrations.transformers import attach_trainer, init_process_group

TIME_SUFFIXES = ("runtime", "per_second")


class TokenDataset(torch.utils.data.Dataset):
    def __init__(self, record_count, augment=False):
        self.tokens = torch.randint(32, (record_count, 8))
        self.augment = augment

    def __len__(self):
        return len(self.tokens)

    def __getitem__(self, index):
        labels = self.tokens[index]
        mask = torch.rand(8) < 0.2 if self.augment else torch.tensor(False)
        return {"input_ids": labels.masked_fill(mask, 0), "labels": labels}


class EventRecorder(TrainerCallback):
    def __init__(self):
        self.events = []

    def on_epoch_begin(self, args, state, control, model, **kwargs):
        self.events.append(["begin", state.global_step])
        model.transformer.wpe.requires_grad_(state.global_step > 0)

    def on_epoch_end(self, args, state, control, **kwargs):
        self.events.append(["end", state.global_step])

    def on_evaluate(self, args, state, control, eval_dataloader, **kwargs):
        first_label = next(iter(eval_dataloader))["labels"][0, 0].item()
        self.events.append(["evaluate", state.global_step, first_label])


class CountingTrainer(Trainer):
    microbatch_count = gathered_count = 0

    def training_step(self, model, inputs, *args):
        self.microbatch_count += 1
        self.gathered_count += len(self.accelerator.gather_for_metrics(inputs["labels"]))
        return super().training_step(model, inputs, *args)


def run_trainer(worker, settings, attach):
    """An epoch has 5 microbatches on each rank, and so 3 updates."""
    init_process_group(worker)
    set_seed(0)
    directory = Path(settings["directory"])
    config = GPT2Config(
        vocab_size=32, n_positions=8, n_embd=16, n_layer=1, n_head=2, bos_token_id=0, eos_token_id=0
    )
    defaults = {
        "num_train_epochs": 4,
        "per_device_train_batch_size": 2,
        "gradient_accumulation_steps": 2,
        "learning_rate": 0.02,
        "logging_steps": 2,
        "eval_strategy": "epoch",
        "save_strategy": "epoch",
        "disable_tqdm": True,
    }
    arguments = TrainingArguments(
        directory / "output", use_cpu=True, **defaults | settings.get("arguments", {})
    )
    recorder = EventRecorder()
    trainer = CountingTrainer(
        GPT2LMHeadModel(config),
        arguments,
        train_dataset=TokenDataset(10 * worker.world_size - 1, settings.get("augment")),
        eval_dataset=TokenDataset(7, settings.get("augment")),
        callbacks=[recorder],
    )
    if arguments.load_best_model_at_end:
        trainer.add_callback(EarlyStoppingCallback(2))
    attach(worker, trainer)
    trainer.train()
    result = {
        "weights": compute_digest(trainer.model),
        "events": recorder.events,
        "microbatch_count": trainer.microbatch_count,
        "gathered_count": trainer.gathered_count,
        "history": [
            {name: value for name, value in entry.items() if not name.endswith(TIME_SUFFIXES)}
            for entry in trainer.state.log_history
        ],
    }
    (directory / f"result-{worker.rank}.json").write_text(json.dumps(result))


def train(worker):
    settings = json.loads(sys.argv[1])
    function = functools.partial(run_trainer, settings=settings, attach=attach_trainer)
    kills = settings.get("kills", ()), settings.get("delay", 1)
    run_with_kills(function, worker, settings["directory"], *kills)


def train_without_adapter(worker):
    """The Trainer runs its own loop. Only the process group is Stepmark's."""
    run_trainer(worker, json.loads(sys.argv[1]), lambda worker, trainer: None)
    for _ in worker.steps({}, range(1)):
        pass


def train_with_unsaved_variable(worker):
    class LossRecorder(TrainerCallback):
        def on_log(self, args, state, control, logs, **kwargs):
            global last_loss
            last_loss = logs.get("loss")

    def attach(worker, trainer):
        trainer.add_callback(LossRecorder())
        attach_trainer(worker, trainer)

    run_trainer(worker, json.loads(sys.argv[1]), attach)
